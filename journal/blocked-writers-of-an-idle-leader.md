# An idle leader kept its table of blocked writers

- **Found by** a review of the simulator's check of memory, which exempted that table.
- **Cause.** The table was pruned only when another writer was blocked.
- **Fix.** The leader also prunes it by itself.
- **Test.** The check of memory in `TestSeeds`, which no longer has the exemption.
