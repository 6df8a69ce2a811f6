# A consumer behind other keys' changes seemed idle

- **Found by** an independent test of the clients.
- **Symptom.** `qgraph changes --consumer` printed nothing and exited with 0, although a transaction was unread. `StopWhenIdle` and HTTP's `receive` did the same.
- **Cause.** A receive that has not reached the feed's end after 4 s gets an empty page, which did not say so.
- **Fix.** That page has `has_more`. `Consume` then asks again, and HTTP and gRPC pass the field on.
- **Test.** `TestEmptyReceiveTellsWhetherItHasSeenTheEnd`.
