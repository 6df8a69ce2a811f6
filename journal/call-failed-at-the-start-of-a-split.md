# A call failed at the start of a split

- **Found by** a model-run test, which recorded probes while nine servers were split into five and four.
- **Symptom.** 15 of 28,811 calls from Go and TypeScript failed as unavailable, although all their shards had a majority in one part. The same transactions as updates succeeded.
- **Cause.** Such a call had reached a former leader in the other part. Its worker's read was refused with the replicas that it could not reach, but the conversion to an error and back dropped them. So the client found no detour.
- **Fix.** The error keeps the replicas. The same case then failed none of 27,999 probes, in one run with 15 splits.
- **Cost.** A call that needs a lost shard now looks for a detour first, as an update does. That was not timed.
- **Test.** `TestConvertErrorKeepsTheUnreachableReplicas`. Three scenarios in the simulator did not show the bug, so none was kept. One seemed to, but placement had moved its objects into both parts.
