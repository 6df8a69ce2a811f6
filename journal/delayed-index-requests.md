# A delayed copy of `index create` undid a later drop

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** A proxy delayed the request to create an expiring index. The client repeated it on another connection, and succeeded. After a drop,
the first copy arrived and created the index again, which deleted 100 of 100 new objects. A delayed drop could likewise remove a later index of its name.

**Cause.** Clients repeated these requests like reads, and servers applied each copy.

**Fix.** The registry counts the requests to create or drop. The Go and TypeScript clients, and so the gateway, fetch that count and send it with the request, which applies
only at that count. Otherwise the client repeats it with the new count. An abandoned copy has no client to do that.

Two variants, found by an independent test of that fix and by a reading of the code:

- The first copy applies, its response is lost, and another client undoes the change. The repetition with the new count then applied it again. So if the count has changed
  after a lost response, a drop succeeds once the index that it had listed is gone, and a creation whose index is absent fails with an unknown outcome.
- A call failed with an ordinary error while its request was on its way, and only changes were counted. So the operator's next drop returned "not found", and the index appeared
  afterwards. Likewise a creation succeeded without a change, and an abandoned drop followed. Now every request at the current count raises it, also one that is refused or changes
  nothing, and the error says that the outcome is unknown.

A failing call cannot fence its own request: it fails because it reaches no server, or has no time left.

**Cost.** One more round trip per call, and four fields in the protocol and the registry. A call that changes nothing now commits a write of the registry. Of concurrent calls that declare
an existing index only one does, and none repeats its request. Until every server has been upgraded, a drop is "unavailable" instead of "not found".

**An HTTP or gRPC request that is delayed before it reaches a server** is a new call there. It has the same bytes as a call that the operator sends at that moment, which must succeed,
so no server can refuse it. Its caller has had no answer, and for that the API promises only an unknown outcome, as for a commit without an idempotency key. So no promise is broken, but it can undo
a later call that has succeeded, which `TestDelayedHTTPRequestUndoesNoLaterCall` shows as an expected failure. A fence would need a second request, or a new field that every caller sets.

**Tests.** In the simulator, `TestDelayedIndexRequestsUndoNoLaterOne`, `TestIndexRequestWithALostResponseAppliesOnce`, `TestCallWithoutEffectFencesAnAbandonedIndexRequest` and
`TestIndexErrorStatesWhetherTheOutcomeIsUnknown`. In TypeScript, the scripted tests that start with "createIndex and dropIndex".
The scripted server of "createIndex returns after an outage during the build" now answers the fetch of the count before its outage starts.
