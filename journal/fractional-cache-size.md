# A fractional cacheBytes ended a Node.js process

- **Found by** an independent test of the connectors, with a share of the machine's memory as the size.
- **Cause.** `lru-cache` throws unless its size is a positive integer. The cache is created in a socket's handler, after the handshake.
- **Fix.** The size is rounded down, and `Infinity` is accepted. `connect` refuses a numeric option that is NaN or no number.
- **Test.** `errors.test.ts`.
