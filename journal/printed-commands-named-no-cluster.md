# Printed commands named no cluster

**Found by** a model-run test that followed the manual as a new user.

**Showed as** a production consumer that skipped all its unread transactions. The shell exported `QGRAPH_ADDRESS` for production, a
drill ran `restore --address DRILL`, and the operator pasted the `changes consumer reset` that the restore had printed.

**Cause.** No message had `--address`, so each of about 50 recommended commands ran wherever the environment pointed. Among them were
`index resume-expiry`, `cluster promote` and `standby init --discard-data`.

**Options.**

- Let a reset apply only to an expired consumer. That repairs one command.
- Pass the address to all code that builds a message. Servers do not know by which address an operator reaches them.
- Append `--address` to whatever looks like a command in the output. That guesses, and gives a command about another cluster the wrong address.
- Chosen: one formatter, `cmdline`. Code that knows the addresses passes them. Other code writes `--address CLUSTER_ADDRESS`, which the
  program refuses, and replaces in its own output by its `--address` and the TLS flags of its command line. Commands that talk to two
  clusters replace nothing. So a pasted command reaches the cluster of its message, or fails.

The formatter also quotes each argument for a shell. Control characters become `$'\ooo'`, because a terminal's output escapes them otherwise.

**Still open.** A server of an earlier release sends its messages without the flag until it is upgraded.

**Cost.** Longer messages. Those that reach a program through a client library show the placeholder.

**Tests.** `TestCommandsPrintedInADrillDoNotReachProduction` runs every command that `restore`, `index list` and `status` print.
`TestShellReadsEachArgumentUnchanged` and `TestRecommendedCommandsGetTheConnectionFlags` cover the formatter.
`TestMessagesNameTheClusterOfEachCommand` searches the Go sources for a command without an address.
