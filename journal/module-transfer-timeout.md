# A backup with a function module never finished over a slow link

- **Found by** an independent test of the operator's tools.
- **Symptom.** With a module of 2.5 MB and a link of 3 Mbit/s, a continuous backup wrote no full backup in 150 s. `TestFunctionsArePolledWhileAnUploadBlocks` also failed once, at a load average of about 170.
- **Cause.** `Session.CallAdmin` gave every request 12 s, also one that transfers or compiles a module.
- **Fix.** Those requests have 90 s, as long as their server answers a handshake every 3 s.
- **Failed attempt.** Without the handshakes, an independent test found that a paused server cost 90 s, and that two failed a restore.
- **Limit.** A continuous backup fetches a module twice at once, so by calculation one of 7 MiB needs 1.3 Mbit/s.
- **Tests.** `TestOnlyRequestsWithAModuleOutlastTheAdminTimeout`, `TestModuleTransferEndsSoonAfterItsServerPauses`.
