# A healthy shard was reported unavailable during a split

**Found by** the audit's split into four and five servers, on one machine, during the [review of changed fault tests](changed-fault-tests.md).

**Showed as** `ErrUnavailable` within a millisecond, for 2 of 2,513 and 8 of 5,310 checked calls whose shards all had a majority in one part.

**Cause.** Each server lists those of the other part as unresponsive. When a connection hears that list for the first time, the Go client pings the listed servers, and
counts them as late until they answer. `FindDetour` waited for a recent dial, but not for a recent ping, so it found no server in that round trip.
Temporary logging confirmed it: in 188 of 191 failed searches, the connections were open and had an unanswered ping. The other three had no connection.

**Fix.** `FindDetour` waits for a ping as long as for a dial. Two runs of the same audit then had no violation, in 14 splits and 13,276 checked calls.

**Cost.** A request whose replicas have just fallen silent fails up to about 50 ms later.

**Test.** `TestDetourWaitsForTheAnswerToARecentPing` in `internal/client/connpool`.
