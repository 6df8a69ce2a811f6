# TypeScript's calls about consumers failed during a change of leader

- **Found by** an independent test of the clients.
- **Symptom.** `createConsumer` and `listConsumers` failed with `unavailable` within 0.5 s, although a majority ran.
- **Cause.** A server that knows no leader of the consumers' shard refuses at once. Only the Go client repeated the request.
- **Fix.** The TypeScript client repeats it for 2.5 s too.
- **Test.** "calls about consumers outlast a change of leader".
- **Cost.** Without a quorum, the error comes up to 2.5 s later.
