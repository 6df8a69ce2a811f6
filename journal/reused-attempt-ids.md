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

A secret in the vote, the record and the attempt's text was rejected. It changes three formats, does nothing for released clients, and is as open to a holder of the text.
That holder is an open bug. If the owner gives the text to a faulty client, and the attempt has reached no shard, that client can still commit under its ID.
A fix would store a hash of the principal with each vote and record, and put it in the text. That has not been built.

There is no cost in speed or format. Some messages show only a prefix of the ID.

## Tests

`reused_attempt_id.txt` in `internal/protocol/coordinator/testdata`, and `attempt_id_disclosure.txt` in `internal/protocol/participant/testdata`.
The simulator's `TestHolderOfAnAttemptCannotCommitInItsName` is expected to fail.
