# An HTTP traversal was denied for a key beyond its limit

- **Found by** a model-run test.
- **Symptom.** With the right to read only its root, a traversal with `"limit": 1` was denied for the root's target, which the result would not hold.
- **Cause.** The gateway read one more object to compute `truncated`.
- **Fix.** The walk records that its limit has excluded a key. The references of the returned objects show that, so it reveals nothing new, and reads one object less.
- **Test.** `TestSecuredCluster/unreadable_key_beyond_the_limit_of_a_traversal`.
