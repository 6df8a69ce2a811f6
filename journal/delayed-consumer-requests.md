# A delayed copy of a consumer's reset or deletion lost commits

- **Found by** an independent test of the clients, on real processes.
- **Symptom.** The leader of the consumers' shard was paused for 0.3 s. A reset to `latest` succeeded through its successor, and ten objects were committed. When the server resumed, it applied its
  own copy of the request, and the consumer never delivered them. A delayed deletion likewise removed a later consumer of its name.
- **Cause.** Clients repeated these requests like reads, and servers applied each copy, as they once did [for indexes](delayed-index-requests.md). A check of leadership would not help, since a paused session server holds such a copy too.
- **Fix.** A request changes a consumer only if it names that consumer's current state: its random ID or, if it is absent, the table's count of deletions. A first request, which changes nothing, returns that state.
  A stored consumer has the ID of its request, so a repetition after a lost response succeeds without a change. If the state has changed again by then, a deletion succeeds, and a creation or reset fails as unavailable.
- **Cost.** One more round trip per change, and five fields in the protocol and the table. The audit log omits requests that cannot change a consumer.
- **Open.** An HTTP or gRPC request that is delayed before it reaches the gateway is a new call there, [as for indexes](delayed-index-requests.md) (`TestDelayedHTTPRequestUndoesNoLaterCall`).
  A call that has failed without an answer can take effect until the consumer's next change. A creation that finds the consumer is no change, so an abandoned reset or deletion can follow it, and an abandoned creation
  can follow a deletion that finds none (`TestCallWithoutEffectFencesAnAbandonedConsumerRequest`). A new ID at every creation would end the workers' leases at each start of a program, so a fix needs a second stored state. None was tried.
- **Tests.** `TestDelayedConsumerRequestsUndoNoLaterOne`, `TestConsumerRequestWithALostResponseAppliesOnce`, `TestRepeatedCallFencesAnAbandonedConsumerRequest`, and "a change of a consumer names its state" in TypeScript.
