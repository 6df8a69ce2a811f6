# A continuous backup ignored its renewed certificate

- **Found by** an independent test of the operator's tools.
- **Symptom.** When its first certificate expired, it retried for ever, although the file had been renewed.
- **Cause.** Commands read `--tls-cert` once.
- **Fix.** Once that certificate has expired, each connection reads the file again. Not earlier, because it may be a pipe.
- **Test.** `TestClientReadsItsRenewedCertificateOnceTheFirstHasExpired`.
