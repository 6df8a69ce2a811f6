# A released Go client could not parse a pending attempt

**Found by** an independent test of the operator's tools, once, as a lead.

**Showed as** "… is not the text form of an attempt" for a text from an upgraded server's HTTP API.

**Cause.** The text lists the retaining shard first. For a batch that is the hot object's shard, so the list may not ascend, which the released Go client requires.

**Fix.** The text omits the shards below the retaining one. `Resolve` needs only the retaining shard and any subset of the others, as for the shards that a front end adds (P7).
Sorting the whole list was rejected: the server would take another shard for the retaining one, and could report a commit as not committed.

**Cost.** While the retaining shard is unavailable, an omitted shard cannot answer in its place. The Go client's own resolution, before it reports a pending outcome, still asks all.

**Tests.** `TestAttemptTextAscendsFromTheRetainingShard` in `internal/client/txn`, and TypeScript's `compatibility.test.ts`.
