# A padded commit disabled a shard

An independent test of the limits sent a commit of 96 MiB with a monitor-only token, while two of five servers were down. It named no key, and was padded with an unknown field.
Its shard then committed nothing for over 20 s with all five running.

**Cause.** Decoding keeps unknown fields, so the vote logged the padding. The rights check looked only at keys, and there were none. Without padding, 100,000 reads of long keys gave a vote of the same size.

**Fix.** A request may have 128 KiB of unknown fields, a commit may have read 32 MiB of keys on one shard, and a transaction needs some right to keys. The index hints of a commit, and a request of the change feed,
are limited to what a client can need. Frames above 128 KiB cost one more pass. Dropping unknown fields was rejected, because the generated decoder cannot, and a reflective pass costs more than decoding.

The same review found that the pass which counts elements recursed without a bound, although the JSON values of a query are a recursive message. It now stops at depth 100.

**Test.** `TestRequestPaddedWithUnknownFieldsIsRefused`, `TestLoggedReadsAndDeltasAreLimited`, `TestCommitWithoutKeysNeedsARightToKeys` and `TestDeepNestingIsRefusedInABoundedStack`.
