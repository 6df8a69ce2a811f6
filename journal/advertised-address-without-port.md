# `--advertise` without a port was accepted

**Found by** an independent test of the settings.

**Showed as** a server that started with `advertise: 127.0.0.1`, at which nobody can dial it.

**Cause.** Nothing parsed the address before another server dialled it.

**Fix.** The server refuses to start unless the address has a host and a port from 1 to 65535.

**Test.** `TestAdvertisedAddressNeedsHostAndPort` in `cmd/qgraph`.
