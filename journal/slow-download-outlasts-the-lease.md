# A batch's download outlasted its lease

- **Found by** an independent test of the clients.
- **Symptom.** At 10 Mbit/s, two workers got a transaction of 15 MB in turns, and never the next one.
- **Cause.** A lease starts when the server sends the page, but the renewals started when that had arrived.
- **Fix.** Both clients renew by receipt from the start of a receive, without waiting for the previous renewal's response.
- **Test.** `TestRenewalByReceiptKeepsTheReceiveAndExtendsItsLease` covers the server's part.
- **Cost.** An idle worker sends one request per 2.5 s.
