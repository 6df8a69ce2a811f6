# Addresses and names of servers

**Found by** an independent test of membership changes, with a network namespace per server.

| symptom | cause | fix | test |
|---|---|---|---|
| With `--listen :7400` and no `--advertise`, an emptied server never rejoined after a power cut. | It fetches the layout from the address in a peer's handshake, which was `[::]:7400`. The controller hid that while shard 0 was up. | A server with a wildcard listener sends its address from the layout. The socket's remote address would not match a certificate with host names. | `TestPeerAddressOfAWildcardListenerIsThatOfTheLayout` |
| `/healthz` passed a roll-out of unroutable addresses. | Links work in both directions, whoever dialled, and each server recorded its own address. | Another server records a new address, after dialling it. `/healthz` fails until then. If no other server answers at its old address, the server still records its own. | `TestHealthCheckFailsWhileTheAdvertisedAddressIsUnreachable` |
| `--join` admitted a copy of a running server's name and address. | Only a changed address was checked. | A server with an empty directory is refused if the member runs at that address. It ignores the refusal if a peer has meanwhile made it that member. | `TestJoinRefusesTheNameAndAddressOfARunningServer` |
| `qgraph dev` failed to restart after a drain, or printed the drained server's address. | It asked the other servers why one had exited, before they ran. | A removed server exits with status 3. `dev` prints the first remaining member. | `TestDevRestartsAfterItsFirstServerIsDrained` |
| The supplied unit restarted a removed server in a loop. | Its exit status was that of any failure. | `RestartPreventExitStatus=3`. The test checks the status; the unit was not run. | the same |

**Cost.** A server that changes its address while shard 0 is down fails `/healthz` until that shard returns. An installed unit needs the new line.
