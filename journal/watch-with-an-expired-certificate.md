# A watch hung silently once its client certificate had expired

- **Found by** an independent test of the clients, on real processes.
- **Symptom.** `qgraph watch` and `changes --follow` printed nothing more, and did not end. Other commands said "unavailable".
- **Cause.** The server refuses such a certificate with a TLS alert, before the hello. Both clients took that for an outage, which a watch waits out.
- **Fix.** The alert is `ErrPermissionDenied` (`permission_denied`), as the refusal of an expired token is. A [renewed file](command-ignores-renewed-certificate.md) is still read first.
- **Tests.** `TestWatchEndsOnceItsCertificateHasExpired`, and "credentials and rights are enforced" in `clients/typescript/test/security.test.ts`.
