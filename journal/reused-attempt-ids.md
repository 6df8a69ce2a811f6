# A commit under another client's attempt ID

## How it showed

An independent test of the limits read a pending attempt's ID from an error message, and committed its own key under that ID on a shard that the attempt's
`Prepare` had not reached. The owner's `Resolve` took that shard's "committed" as its own outcome, so a commit was acknowledged and none of its writes applied.

## Cause

Clients choose attempt IDs, errors and status reports showed them, and a resolver accepted "committed" from any participant. Recovery compares runs, but a resolver knows no run.

## Fix

Rule S16 has two parts. A resolver accepts a commit only if its record has a vote of every shard that the attempt names. Any other commit has used that shard's one vote,
so the attempt has not committed. And only the retaining shard shows the whole ID, once it has chosen the vote; otherwise 48 bits are zero.

The first part alone was the first plan. It fails if the ID comes from a shard that the front end has added, or from a deposed leader whose vote is never chosen:
the other commit can then have exactly the attempt's shards.

That left a faulty client that is given the attempt's text. A secret in the vote, the record and the text was rejected, because a holder of the text has it too.
A hash of the principal would not separate two clients of one principal, and would change the same three formats.

So the nonce is now a hash of a secret that only the request carries, and the front end checks it. Votes, records and the text are unchanged. A faulty client could pose as a released
one, which sends no secret, so the nonce itself says that it needs one, by a 16-bit checksum. An idle shard never raises its low watermark, so the front end also refuses
such an ID after 2 minutes, which bounds the search for a 48-bit preimage.

**Cost.** One SHA-256 block per attempt on the client and on the server, 9 bytes per request, and the dependency `@noble/hashes` in TypeScript, because a browser's own hash is asynchronous.
A released client retries one attempt in 32,768. Some messages show only a prefix of the ID.

**Limit.** The attempts of a released client stay open to a holder of their text, and no server can change that. If such an attempt is lost on its way, the cluster sees exactly
what it would if the holder had drawn that ID itself. A released server does not check secrets either.

## Tests

`reused_attempt_id.txt` in `internal/protocol/coordinator/testdata`, `attempt_id_disclosure.txt` in `internal/protocol/participant/testdata`, and
the simulator's `TestHolderOfAnAttemptCannotCommitInItsName` and `TestCommitNeedsTheSecretOfARecentID`.
`TestHolderOfAReleasedClientsAttemptCannotCommitInItsName` shows the limit, and is expected to fail.
