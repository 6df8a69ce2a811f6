# A read and a put erased the write of a queued `nest`

**Found by** an independent test of the clients.

**Symptom.** `Promise.all([tx.nest(putOther), tx.nest(putKey), readAndPut(tx)])` committed without the second nest's write, in both builds. Release 141b739 kept both writes.

**Cause.** The second nest was queued, so it had no overlay for the read to wait for or to record as missed.

**Fix.** A read records the queued nests of its scope and of that scope's open nests. If one of them changes the key before the put and succeeds, `update` fails with `invalid`.

**Incomplete first fix.** A review found two cases that still lost the write.
- A scan or a query recorded only the keys that it found. A scan now records its range. A query or a count records its key prefix, and also the open nests, for which it does not wait.
  Such a record may be unrelated to a key, so it ends for that key once the key is read after the nest's change.
- A browser attributed a concurrent read or put to an open nest whose function has no argument. For this check, each guessed call now counts as a call of the outer scope.

**Quadratic time.** An independent test found that each read copied the queue, and each put searched it. A read now records two counters, and a put inspects only the nests that wrote its key.
9,000 tasks of a nest, a read and a put need 1.4 s of CPU time, against 6.7 s. A key that a nest has written is still compared with each recorded scan and query.
`concurrent_reads.test.ts` counts the inspections.

**Rejected.** The keys of a queued nest are unknown, so a wait would apply to every read, and would last 1 s whenever the open nest awaits that read.
A nest's own read of the key cannot end an outer read's record either: its put may still use the outer value. So a correct loop of outer reads and nests is refused.

**Test.** `clients/typescript/test/nest_pairs.ts`, in both builds.

**Cost.** The put is refused even if its value does not derive from the read. `clients/typescript/test/known_bugs.test.ts` has expected failures for that. After a query, that applies to each key with the prefix that is put without being read.
