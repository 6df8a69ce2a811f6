# A late receive released a lease that its worker held

- **Found by** an independent test of the clients.
- **Symptom.** A worker's connection stalled for 3 s, and it repeated its receive through another server. A second worker then got the same transactions and later ones, and the
  first overwrote its results with older ones: in 3 of 10 rounds.
- **Cause.** The first copy of the receive arrived late, and was answered with the same lease. Its server saw that the client had left, and released the lease by its receipt.
- **Fix.** A release with a receipt ends only a lease that was sent once. That alone left 19 of 240 rounds wrong in a test of the fix, with a backlog: the second copy cancelled
  the first, whose empty page was then taken for a lease. A server now releases only the lease that the abandoned page names.
- **Cost.** If a lease was sent twice, and its worker then abandons the receive or, in TypeScript, its handler fails, the others wait until that lease expires. `TestWorkerThatStopsDuringARepeatedReceiveDelaysNoOther` is expected to fail.
- **Test.** `TestReleaseByReceiptEndsOnlyALeaseThatWasSentOnce`, `TestAbandonedReceiveReleasesOnlyItsOwnLease`.
