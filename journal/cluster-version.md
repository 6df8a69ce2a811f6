# The cluster version

## Problem

An unknown peer message stops a server, and an unknown log entry stops every replica, also on replay. So no release could add either
without a backup and a restore. Neither the simulator nor the audit ever ran two binaries together.

## Options

Only the last was built.

| option | why not |
|---|---|
| An operator's command | It keeps a rollback possible for longer, but the fixes that need version 2 would be off by default. |
| Each server writes its version into its layout entry | The entry is stale after a rollback. An old server also finds its entry changed, and tries to repair it four times a second. |
| Raise once every server reports the new binary | A server can be rolled back between its report and the raise, and then gets entries that it cannot apply. |
| Two phases: every server marks its data directory, and then one transaction raises the version | Chosen. The mark is the format version of `identity`, which 141b739 already checks. |

A marked server can still lose its disk and return with the old binary, so handshakes carry the version too. Servers refuse an old
peer only once the layout has risen. Refusing from the mark on would partition a cluster in which some servers are marked and
another has been rolled back.

The first phase starts only when every server is ready, so a binary that fails on the last server can still be rolled back.

## Result

`TestRollingUpgradeAndRollbackUnderLoad` upgrades five servers of 141b739 under 14 clients, with one rollback on the way. In one run, no
error reached a client, all 26,303 commits were verified, and the longest transaction took 34 ms.
