# A backup needed servers that had been replaced

- **Found by** an independent test of the operator's tools.
- **Symptom.** Of seven servers, two had been replaced and two more were down. Every shard served, but `backup` failed, although no function was deployed.
- **Cause.** Listing the functions needed half of all members.
- **Fix.** It still waits for as many, but succeeds with half of those that hold replicas. A change needs most of those too.
- **Failed attempt.** The first fix changed only the listing. An independent test of it had replaced servers return and confirm a deployment, which a later listing lacked.
- **Limit.** `function deploy` and `certs revoke` still count replaced servers until they are forgotten (`TestDeploymentNeedsNoReplacedServer` and `TestRevocationNeedsNoReplacedServer`, expected to fail).
- **Why the quorum stays.** Both commands work without shard 0, so servers may count by different layouts. Let the replicas move from s3, s4 and s5 to s1, s2 and s3. With a quorum of the holders alone, s1 and s2 confirm a change.
  s4 and s5 are still members and accept clients. If they return with the old layout, they are a quorum of its holders, and with s3 a majority of all members. Neither set has the change, so they could reserve its generation or sequence again.
  Also, three servers have missed the revocation, and a restarted server fetches the lists of only F others. A smaller quorum would need each move of a replica to hand over the list and the catalog. `cluster forget` excludes a server for good, so it lowers the count.
- **Tests.** `TestFunctionsAreListedWithoutReplacedServers`, `TestServersWithoutReplicasCannotConfirmADeployment`.
