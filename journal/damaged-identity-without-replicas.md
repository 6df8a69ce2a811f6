# A damaged `identity` emptied the only replica

**Found by** an independent test of storage faults. With fault tolerance 0, one flipped bit in `identity` made the server move its data aside and start empty.
A repeated `qgraph init` then created a new, empty cluster.

**Cause.** Every other checksum failure looks up the fault tolerance before it starts a rebuild. This one could not, because the damaged file holds it, and rebuilt regardless.
`identity.copy` hid most of that, but a directory of the first release had no copy until its layout changed, and a damaged copy was never replaced.

**Fix.** A start writes a missing or damaged copy. If neither file is intact, the server rebuilds only if one of them still decodes to a fault tolerance above 0 and a replica set of
that size. Otherwise it exits and keeps its files.

**Cost.** A replicated server whose two identity files are both destroyed exits, and its operator has to empty the directory.

**Tests.** `TestDamagedIdentityNeverMovesTheOnlyReplicaAside` flips every bit. `TestStartWritesAMissingIdentityCopy`.
