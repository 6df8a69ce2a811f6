# A delayed copy of `index create` undid a later drop

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** A proxy delayed the request to create an expiring index. The client repeated it on another connection, and succeeded. After a drop,
the first copy arrived and created the index again, which deleted 100 of 100 new objects. A delayed drop could likewise remove a later index of its name.

**Cause.** Clients repeated these requests like reads, and servers applied each copy.

**Fix.** The registry counts creations and drops. The Go and TypeScript clients, and so the gateway, fetch that count and send it with the request, which applies
only at that count. Otherwise the client repeats it with the new count. An abandoned copy has no client to do that.

**A variant,** found by an independent test of that fix: the first copy applies, its response is lost, and another client undoes the change. The repetition with the new count
then applied it again. So if the count has changed after a lost response, a drop succeeds once the index that it had listed is gone, and a creation
whose index is absent fails as unavailable. `TestIndexRequestWithALostResponseAppliesOnce` and a scripted TypeScript test show it.

**Cost.** One more round trip per call, and four fields in the protocol and the registry.

**Limits.** An HTTP or gRPC request that is delayed before it reaches the gateway is a new call there. A call that has returned an error, or has found its index
in a build that later fails, can still take effect until the next creation or drop.

**Tests.** `TestDelayedIndexRequestsUndoNoLaterOne`, and "createIndex and dropIndex are conditional on the latest change count" in TypeScript.
The scripted server of "createIndex returns after an outage during the build" now answers the fetch of the count before its outage starts.
