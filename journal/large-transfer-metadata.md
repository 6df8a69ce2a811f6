# Undecided votes blocked a shard's restart

**Found by** an independent test of recovery. A shard had over 96 MiB of undecided votes and one lagging replica. After a power cut it never served again.

**Cause.** The unanimous restart quorum needed the lagging replica, which needed a checkpoint. The last chunk of a transfer carried all state apart from the items, and fitted no frame.
A larger frame limit had only moved the threshold: neither the votes nor the outcome records have a limit that a frame could meet, and a huge frame holds up the link's pings.

**Fix.** That metadata is sent in parts of 1 MiB, within the transfer's window. This needs cluster version 2. Both ends still hold all of it in memory, as they hold the votes themselves.

**Test.** `TestTransferSplitsItsMetadata`. The simulator's small chunks split the metadata in its other runs too.
On real processes, a lagging replica installed a checkpoint with 143 to 172 MiB of undecided votes in three of three runs.
