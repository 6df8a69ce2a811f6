# `status` called servers at new addresses unreachable

- **Found by** a reading of the code, with [the same mistake in `cluster forget`](forget-missed-a-new-address.md).
- **Symptom.** After a power cut, three of five servers restarted at new addresses. `qgraph status` called even the server that it had asked unreachable.
- **Cause.** It called each server at its address in the layout, which records a new one only through shard 0.
- **Fix.** A server sends the declared addresses that it knows with its layout. If shard 0 has no leader, the report calls the silent servers there too, and shows the address that has answered. So does `/v1/status`.
- **Rejected.** Replacing the addresses in the layout that a server sends: other servers store such a layout.
- **Cost.** One field in the response. While shard 0 is down, a silent declared address delays a report by another 2 s.
- **Test.** `TestStatusReachesServersAtAddressesThatTheLayoutLacks`, on real processes.
