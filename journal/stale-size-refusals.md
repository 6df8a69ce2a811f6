# Refusals for a size that was no longer true

## How it showed

An independent test of the commit path got `ErrTooLarge` from a deposed leader, for counters that had been deleted. That path confirmed its ballot by the time
of this fix. A review of every final refusal then found four more that rested on unconfirmed state.

## Cause and fix

| refusal | rested on | now |
|---|---|---|
| A leader's, for the bytes that edits rewrite | objects with an undecided write, which may be acknowledged already; sizes from before a wait | waits for the locks, and measures again |
| The front end's, for the sum over the shards | the same, also from a deposed leader | a measurement waits for earlier writes, and confirms its ballot |
| The front end's, for the bytes of moved objects | unvalidated reads | validates them |
| The front end's, for index entries | unvalidated reads of the replaced bodies | validates them |

A commit that needs a measurement takes one more round trip, for the confirmation.

## Tests

The simulator's `TestDeposedLeaderCausesNoRefusalForSize`, `TestDeposedLeaderCausesNoRefusalForIndexEntries` and `TestRefusalForSizeWaitsForUndecidedWrites`.
