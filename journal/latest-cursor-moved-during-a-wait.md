# A waiting read of the feed after `latest` skipped transactions

- **Found by** an independent test of the clients.
- **Symptom.** A connection was reset during the wait, and a transaction committed before the client had reconnected. The read returned a cursor after it, without it.
- **Cause.** The repeated request said `latest` again, which the server resolved anew. The iterators avoided that with a first read that does not wait; a single read did not.
- **Fix.** Such a read first resolves `latest` without waiting, in Go, TypeScript, HTTP and gRPC.
- **Cost.** One more round trip for that read.
- **Tests.** `TestReadAfterLatestWaitsAtAFixedCursor`, and "a read of the feed after latest waits at a fixed cursor" in TypeScript.
  Two scripted tests of a poll's repetitions now read after `earliest`, so that their first request is still the waiting one.
