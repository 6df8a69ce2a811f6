# One server's death under 20,000 watchers fails writes (open)

A model-run test found it.

## How it shows

20,000 Go clients each watch 10 objects on five servers, and together write 300 times a second. One server is killed.

In one run with all processes on three cores, no write failed before the kill. After it, the measured driver committed almost nothing for the remaining 45 s, although the server returned after 25 s.
About 4,000 clients had lost their server. But within 26 s, each survivor had gone from 4,000 connections to 8,180, and had refused over 40,000 more.

## Cause

It is not isolated. The counts show that clients dial far more often than the failure requires. A client whose ping is late searches for a standby, and a search dials one more
server whenever a dial is slow. So handshakes slow the servers, and slow servers cause handshakes, as [with TLS](handshake-storm.md). The clients shared the servers' cores, so their own stalls may contribute.

The [subscriptions](watch-resumption.md#pacing-subscriptions) alone did not show it. In the simulator, where a handshake is free, no write failed beside 6,000 watchers, and the slowest took 13 ms.

## Next idea

Keep a standby while the session server stays late, and dial no further server once a second one has proved slow too. A longer backoff alone [gained nothing](handshake-storm.md).
First repeat the run with separate cores for the clients.

## Test

The simulator's `TestClientsDoNotMultiplyTheirDialsWhileAllServersAreSlow`, which is expected to fail. It shows only that slow servers multiply the dials: 100 clients make
about 600, against about 20 if the survivors are not slow. It does not show the failed writes, so a fix also needs the run on real processes.
