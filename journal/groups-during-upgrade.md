# A released server acknowledged groups and dropped them

**Found by** an independent test of the operator's tools.

**Showed as** `import --group-field` through a server of 141b739 exiting with 0, and objects without a group after the upgrade.

**Cause.** That server ignores the unknown field `Commit.group_changes`. Only upgraded servers refused groups during an upgrade.

**Fix.** The `Welcome` for clients has the server's binary version. Both clients check it on the connection that would carry the commit, and give the upgraded server's refusal without sending.
The first version left `import` retrying that refusal for two minutes, as it does any unavailability; it now fails at once.

**Tests.** `TestGroupChangeIsNotSentToAServerThatWouldIgnoreIt` in `internal/client/connpool`, `TestRetryDoesNotWaitForAnUpgrade` in `internal/admin/bulk`, and TypeScript's `compatibility.test.ts`.
