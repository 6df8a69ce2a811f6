# The server process

## One event loop

The node is single-threaded, and at first the loop did nothing else; it now also serves the sockets ([why](io-path.md)). One
goroutine writes the log, and up to 16 workers read the store. The loop takes whatever has arrived, peers first, and
flushes once. Peers' queues push back on TCP when full, because dropping a batch costs a resynchronization. Clients are
refused at once instead, because they can retry elsewhere.

A fixed pool would let shard transfers, whose writes wait for a checkpoint, occupy every worker and hold up point reads.
`RunAsync` does not say what kind of work it has, so a worker leaves the count when it enters `Store.Write`.

## Corruption

Exiting and leaving the rebuild to a restart is simpler, but nothing restarts a server of `qgraph dev`. So the node, store
and connections form an instance that the process replaces, with a new incarnation. The data is renamed and not
deleted, and the first copy is never overwritten: if a bug corrupted all replicas, it would be the only copy.

## A data directory of another cluster

With the same server name, nothing in the directory shows the mistake until a peer dials. Stopping at that point was
rejected: the misplaced server dials too, so one wrong directory could stop a healthy cluster. Refusing only its peers, the
first version, leaves clients talking to a cluster of one. Now a server refuses clients, with both cluster IDs, while it has
heard from another cluster and not from its own.

## Bounds on clients

The first version closed a connection after a minute without a frame, on the wrong guess that idle clients send pings. Only
a frame that has begun to arrive is timed now, and a frame that arrives in one read starts no timer.

A frame size limit does not bound memory: an empty request is 2 bytes on the wire and over 100 in memory, so 96 MiB
would decode to about 5 GB. Frames over 2 MiB are walked first, and refused above 2^20 elements.

## Tests

The first in-process tests forced checkpoints with 8 MB transactions. Pebble's crashable in-memory file system copies a
whole file on each sync, and under the race detector on an overloaded machine one such commit took from 40 s to beyond the
timeout, against about a second without it. Those tests now set a short checkpoint interval, which also puts checkpoints in
progress at each power cut. The tests on real processes keep the large transactions.
