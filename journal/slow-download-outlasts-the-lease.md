# A batch's download outlasted its lease

- **Found by** an independent test of the clients.
- **Symptom.** At 10 Mbit/s, two workers got a transaction of 15 MB in turns, and never the next one.
- **Cause.** A lease starts when the server sends the page, but the renewals started when that had arrived.
- **Fix.** Both clients renew by receipt from the start of a receive, without waiting for the previous renewal's response.
- **Test.** `TestRenewalByReceiptKeepsTheReceiveAndExtendsItsLease` covers the server's part.
- **Cost.** An idle worker sends one request per 2.5 s.

## After a failover

A model's review found that a new leader ignored renewals by receipt, because idle workers send them too. In the simulator, a second worker got the batch 15 s before the first one's download ended.

| option | verdict |
|---|---|
| Take every unknown receipt for an inherited lease | An idle worker would stop its consumer for ever. |
| Exempt the receipts of waiting receives | An idle partition's receive waits at its session server, so its next batch came late. |
| Have the clients confirm the lease before the handler runs | It leaves released clients wrong, and adds a round trip. Not built. |
| Exempt every receipt whose receive has reached this leader | Chosen. An idle worker's receive is repeated there, and a downloading one's is finished. |

- **Cost.** While it waits for inherited leases, a leader keeps 1,024 receipts per consumer or partition. A download delays the other workers as a running handler does. No message has changed.
- **Stays.** A caller of the HTTP or gRPC API, such as the Python client, learns its lease only from the response. Its download counts against `leaseMs`, also without a failover.
- **Tests.** `TestDownloadingWorkerKeepsItsLeaseInAFailover`, `TestRenewalsOfAnIdleWorkerDelayNoBatchAfterAFailover`.
