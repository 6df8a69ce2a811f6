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
- **Tests.** `TestDownloadingWorkerKeepsItsLeaseInAFailover`, `TestRenewalsOfAnIdleWorkerDelayNoBatchAfterAFailover`.

## Over HTTP and gRPC (open)

A caller of these APIs, such as the Python client, learns its lease only from the response. Its download counts against `leaseMs`, also without a failover.
`TestHTTPWorkerKeepsItsLeaseDuringADownload` is expected to fail. Its worker reads a batch of 64 KiB at 1,280 bytes a second, with a lease of 500 ms.

A model built a gateway that renews the lease until it has written the response, and did not keep it.

| bytes downloaded when a second worker got the batch | today | with the gateway's renewals |
|---|---|---|
| HTTP/1.1 | 512 | 512 |
| HTTP/2, which gRPC uses, with a window of 4 KiB | 512 | 62,080 |

The write ends when the socket buffers, a proxy or the last window have taken the response, so the gateway cannot see the download's end.
By reading, a worker whose machine fails during a large download would also hold its lease until the write times out, up to 90 s, whatever `leaseMs` is.

Only the worker knows that it is still downloading. A fix lets it choose a receipt in `ReceiveRequest`, and renew by that, as the Go and TypeScript
clients do. That adds fields to the public API, and was not built.
