# One unusable key blocked the identity provider's key set

**Problem.** An independent test found that one key with a malformed certificate, or a new `jwks_uri`, made every refresh fail. Valid tokens got "unavailable", and a withdrawn key
stayed valid. A wrong `alg` also gave "unavailable", without an audit record. From reading: an `enc` key verified signatures, and a redirect could lead to plain HTTP.
All of these were policies of the library's refresh, which we had already wrapped twice to learn why it failed.

| option | result |
|---|---|
| `coreos/go-oidc` 3.22 | We read its `RemoteKeySet`, and did not run it. It refreshes only when a signature fails, so a withdrawn key stays valid indefinitely. It has no rate limit, never repeats the discovery, ignores `use`, and fails the whole set for a malformed key of a supported type. With our own key set, it would only replace the claim checks of `golang-jwt`, which qgraph's tokens need anyway. |
| More wrappers around `keyfunc` | Its storage decodes the whole set, has a fixed URL, and cancels a refresh with the token that caused it. |
| **One refresh loop; `jwkset` decodes each key, and `golang-jwt` verifies** | Chosen. It is about 120 lines longer, and has one dependency fewer. |

**Rules.** Each refresh repeats the discovery, and uses the previous URL if only that fails. A set with at least one entry replaces the keys, even if none is usable.
A token that no key has signed waits up to 3 s for a refresh that starts after its arrival, which covers a reused or missing `kid`. Refreshes are a second apart.
A principal remembers its key, so a withdrawal also ends open connections: otherwise a stolen key could sign a token that never expires.

**Large tokens.** The handshake had a limit of 16 KiB, which 350 groups exceed. It is now 64 KiB, and the client names a larger token as the cause. The example proxies pass as much.

**Kubernetes.** Each pod mounted every server's key, so revoking one server's name did not expel an intruder. A StatefulSet cannot name a secret per pod. `subPathExpr` shows the container only its own file,
at the price of a restart for a renewal. Its node still got the whole secret, so each key is [now on its server's volume](kubernetes-keys.md).
