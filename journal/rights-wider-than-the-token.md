# Rights were wider than the token's

An independent test of the limits found that a WebSocket ignored the `Authorization` header in favour of the client certificate, and that a signed token with `"write": [null]` could write every key.

**Cause.** Each protocol chose its credential itself. `/v1/session` still ignored the header, and reading the code showed two more cases: a gRPC `Watch` ignored the `token` of its request,
and `Bearer` without a token fell back to the certificate. Package json decodes `null` as `""`, the prefix of every key.

**Fix.** One function chooses the credential for all protocols. An empty bearer token and a `null` prefix are refused.

**Test.** `TestSecuredCluster/token_overrides_certificate` and `TestNullPrefixIsRefused`.
