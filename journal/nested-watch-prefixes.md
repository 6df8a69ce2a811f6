# Overlapping targets counted twice towards a watch's limit

- **Found by** an independent test of the Go client: two nested prefixes with 60,000 objects were refused as over 100,000.
- **Cause.** The load counted the items that it had read, and read each prefix and key separately.
- **Fix.** Both clients drop a prefix that starts with another, and count an object once if a key and a prefix select it. This costs nothing.
- **Tests.** `TestOverlappingTargetsCountEachObjectOnce` and `scripted.test.ts`.
