# A backup needed servers that had been replaced

- **Found by** an independent test of the operator's tools.
- **Symptom.** Of seven servers, two had been replaced and two more were down. Every shard served, but `backup` failed, although no function was deployed.
- **Cause.** Listing the functions needed half of all members.
- **Fix.** It still waits for as many, but succeeds with half of those that hold replicas. A change needs most of those too.
- **Failed attempt.** The first fix changed only the listing. An independent test of it had replaced servers return and confirm a deployment, which a later listing lacked.
- **Limit.** `function deploy` and `certs revoke` still count replaced servers until they are forgotten (`TestDeploymentNeedsNoReplacedServer` and `TestRevocationNeedsNoReplacedServer`, expected to fail).
  With a smaller write quorum, a server that catches up from replaced servers could miss a confirmed change.
- **Tests.** `TestFunctionsAreListedWithoutReplacedServers`, `TestServersWithoutReplicasCannotConfirmADeployment`.
