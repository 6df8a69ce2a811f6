# Waits that one commit woke failed as overloaded

**Found by** two model-run tests: of [the speed changes](independent-tests-of-the-speed-changes.md), and of the documented limits.

**Showed as** "the client has 4096 requests in progress" for over 5,000 of 10,000 waits of one TypeScript client, and for 1,041 in one of two runs in Go.

**Causes.** A wait gives up its admission slot, and neither its next validation nor its rerun queued for one. A refusal of the validation was final.

**Fix.** Each validation queues for a slot like a new transaction, and the rerun takes it over. A refused validation is repeated after a backoff.

**Wrong guess:** that this was enough. TypeScript still failed 786, because a server grants up to 65,535 transactions but accepts 4,096 requests. Any burst could meet that.
A client now runs at most 3,072 transactions for each server that grants it a limit; TypeScript obeys only one. All 10,000 then succeed in both, also after a restart of each server.

| rejected without a trial | why |
|---|---|
| A connection holds back its requests beyond 4,096 | A server does not count those that wait for a lost shard, which would then block the others. |
| Servers grant less | They cannot tell how many of a client's running transactions will send them a request at once. |

Watches and live queries had no such failure: they repeat a refused request.

**Tests.** `TestCommitWakesMoreWaitsThanAClientMayHaveRequests` and `TestLimitStaysBelowTheRequestsThatServersAccept`. In TypeScript, "a wait outlasts the refusals of its validation" and
"fewer transactions run than a server accepts requests, whatever it grants".

**Cost.** A busy client's waits queue with its other transactions. One client runs 3,072 transactions at once on one server, where up to 4,096 could succeed.
24,000 waits for one key all succeed, in TypeScript after 6 to 7 s. `bench regional` on the tiny fleet, with three servers on four shared cores, is unchanged:
5,613 to 6,536 reassignments a second before and 5,848 to 6,533 after, with a p99 of 111 to 138 and 114 to 132 ms.
