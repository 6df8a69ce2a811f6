# Deeply nested JSON under an index never committed

**Found by** an independent test of the clients.

**Showed as** an update of 15 values of a million `[` that was still being retried after 40 s, while each server grew by 200 to 300 MB.

**Cause.** `gjson.Valid` recurses without a limit, on the event loop of the front end and of each leader.

**Fix.** `json.Valid` stops at 10,000 levels, and such a value indexes as null. The same update then took 2.4 s. The cost for ordinary values was not measured.

**Test.** `TestEntriesOfAnObject` in `internal/base/index`.
