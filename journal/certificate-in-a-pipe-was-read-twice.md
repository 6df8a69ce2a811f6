# A certificate in a pipe was read twice

**Found by** a model-run test of [the fix for named pipes](backup-kept-the-former-authority.md), whose test had only `--tls-ca`.

**Showed as** a `qgraph status` that blocked for ever with a named pipe as `--tls-cert`, and ignored SIGTERM. With an anonymous pipe, the key was missing.

**Cause.** The file has the certificate and its key, and `tls.LoadX509KeyPair` opened it once for each.

**Fix.** It is read once. 19 commands then read both files from named pipes, and from a shell's process substitutions. A pipe is still opened again once its certificate has expired.

**Test.** `TestCertificateMayComeFromAPipe`.
