# A traversal with 500,000 labels occupied its server

An independent test of the limits sent one such HTTP traversal to each server, from an object with 30,000 references. It stopped the first release. Later it only outlasted its timeout, and used a core meanwhile.

**Cause.** Every reference was compared with every label. Front ends had already limited the labels that they follow, but the gateway repeats the walk as a client.

**Fix.** The client sorts the labels once, and uses a binary search.

**Test.** `TestPublicAPI/many_labels`.
