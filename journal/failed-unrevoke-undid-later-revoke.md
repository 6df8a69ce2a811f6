# A failed `certs unrevoke` undid a later, confirmed `certs revoke`

- **Found by** an independent test of the [fix for delayed commands](delayed-operator-commands.md), on real processes.
- **Symptom.** `unrevoke` failed at a server that ran alone. The other two then confirmed a `revoke`. When the first returned, every server accepted the name again.
- **Cause.** The query for the name's generation succeeded without a majority, and left no trace. A change that only a minority had stored could so have a higher generation than a later one.
- **Fix.** The query reads a majority's lists, and stores a reservation of the next even generation at a majority. An `unrevoke` sets that generation, and a `revoke` the one after it, so a later command
  exceeds both. Without a majority, an `unrevoke` stores nothing. A `revoke` then sets the server's next odd generation, which the command never counts as confirmed.
- **Rejected.** Only requiring a majority for the query: an `unrevoke` that loses the majority afterwards still wins. A larger step for `revoke`: a failed one would undo a later `unrevoke`.
- **Cost.** One more exchange with a majority, and one more write of the list, for each command. A map in `Revocations`, and a field in the query's response.
- **Limits.** Commands that overlap are ordered by their reservations. A `revoke` without a majority can outrank a later `unrevoke` if its server holds a reservation that no majority has stored; the name then stays revoked.
- **Tests.** `TestFailedChangeUndoesNoLaterConfirmedOne` and `TestReservationSurvivesRestart` in `internal/server/revocation`.
