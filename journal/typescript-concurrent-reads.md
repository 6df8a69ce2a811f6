# 5,000 concurrent reads of one TypeScript transaction failed as `overloaded`

- **Found by** an independent test of the clients.
- **Symptom.** `Promise.all` of 5,000 calls of `get` or `getCounter` always failed on an idle cluster.
- **Cause.** Each call sent its request at once, and a server accepts 4,096 from one client.
- **Fix.** A transaction has at most 1,024 requests in progress. The others wait in order.
- **Cost.** Each further 1,024 concurrent reads take another round trip.
- **Several transactions.** Five such transactions of one client still exceeded the server's limit. While a client has 3,072 requests in progress, each transaction now sends one at a time.
  A queue for the whole client was rejected after reading: the reads for a lost shard would fill it, and delay those for healthy ones.
- **Test.** `clients/typescript/test/concurrent_reads.test.ts`.
