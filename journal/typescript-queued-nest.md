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

**Regressions.** An independent test of those changes found three. `concurrent_reads.test.ts` has a test of each.

- A scan recorded only its range, so any later read of a key that it had returned ended the record, and a stale put lost the nest's write. It now records its keys too.
- For the same reason, a scan did not count as a read after the change, and a correct put was refused. It now counts for the stored objects that it returns.
  It does not count for a key that a nest has created, because other code may rely on that key's absence.
- Nests that only added to a counter were recorded as writers, so scans beside them took cubic time. Only a change of the body is now recorded.

**Open.** A `get` or `query` by unrelated code ends a range record too, so a put that relies on a key's absence from the range can still replace a nest's write. `known_bugs.test.ts` shows that.
Two correct programs are refused, and are expected failures in `known_bugs.test.ts`: a put after an unrelated `count` with the key's prefix, and in a browser a put
by a nest without an argument after an earlier such nest has only read the key. The client cannot distinguish either from a stale put.

**Rejected.** The keys of a queued nest are unknown, so a wait would apply to every read, and would last 1 s whenever the open nest awaits that read.
A nest's own read of the key cannot end an outer read's record either: its put may still use the outer value. So a correct loop of outer reads and nests is refused.

**Test.** `clients/typescript/test/nest_pairs.ts`, in both builds.

**Cost.** The put is refused even if its value does not derive from the read. `clients/typescript/test/known_bugs.test.ts` has expected failures for that. After a query, that applies to each key with the prefix that is put without being read.
