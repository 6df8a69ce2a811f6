# 5,000 concurrent reads of one TypeScript transaction failed as `overloaded`

- **Found by** an independent test of the clients.
- **Symptom.** `Promise.all` of 5,000 calls of `get` or `getCounter` always failed on an idle cluster.
- **Cause.** Each call sent its request at once, and a server accepts 4,096 from one client.
- **Fix.** A transaction has at most 1,024 requests in progress. The others wait in order.
- **Cost.** Each further 1,024 concurrent reads take another round trip.
- **Limit.** Five such transactions of one client at once can still exceed the server's limit.
- **Test.** `clients/typescript/test/concurrent_reads.test.ts`.
