# A continuous backup kept the former certificate authority

**Found by** two model-run tests that followed the manual's replacement of the authority.

**Showed as** "certificate signed by unknown authority; retrying" for ever, although the files on disk were right. Nothing was archived.

**Cause.** A command read `--tls-ca` once, and `--tls-cert` again only after its expiry.

**Fix.** A command's own session, which the backup and the standby's follower use, reads both files for each new connection. If that fails, as
for a pipe or a half-written file, it uses those of its start.

Reloading inside a `tls.Config` would also cover commands that use the public client, such as `changes --follow`. But that needs
`InsecureSkipVerify` with a check of our own, which is not told the host if that is an IP address. Those commands are restarted like applications.

**Cost.** Two small files are read for each connection.

**Tests.** `TestContinuousBackupFollowsANewAuthority` and `TestFollowerReadsItsCertificateForEachConnection`.

**A fault of this fix,** found by a model-run test: opening a named pipe again blocked for ever. Only regular files are read again (`TestNamedPipeIsNotReadAgain`).
`function remove` and `standby init` opened the pipe twice, as in 65449ab. A command now keeps its first configuration (`TestCommandLoadsItsAuthorityOnce`).
