# Calls on a lost shard starve a TypeScript watch of other shards

- **Found by** an independent test of the clients.
- **Symptom.** Beside one failing view a second, a watch of 2 MB on a link of 1 MB/s had no frame for 19 to 30 s.
- **Cause.** A call that finds a shard unavailable changes the session server, at most once a second and without a backoff. Each watch then loads from the start.
- **Open.** No fix has been tried. The Go client allows two such changes, and then one per 10 s.
- **Test.** "calls on an unavailable shard do not keep reloading a watch of other keys" in `clients/typescript/test/scripted.test.ts`, which is expected to fail.
