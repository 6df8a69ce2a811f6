# Credentials and rights

## Problem

30,000 dispatchers connect to any of 120 servers, also while shards are down. A new client must be admitted without
a cluster-wide step, and no interface may show more than another.

## Where rights live

| option | verdict |
|---|---|
| A table of users in the system shard | Not built. Logins would stop with that shard, or each server would need a cache with its own staleness rules. |
| In the certificate or token | Chosen. A server needs only `ca.pem`. The price is that rights change only with a new credential, and that revocation is a file to copy. |

Tokens have a signing key of their own. A login service that held the authority's key could issue a server certificate.

## Where they are checked

The only check is on wire requests at the home server. The gateway opens an ordinary session for each principal and
decides nothing about keys. A check of responses was not needed, once read sets and ranges count as reads: a stale
read is refused with the current object, so `Validate` of a made-up version would otherwise read any key.
A write right includes reading, because bounds and absent objects are reported to a writer anyway.
Kinds of request and HTTP routes that are added later need the admin right until someone decides otherwise.

## Two ways to spoil another principal's commit

- Idempotency records are system keys that clients write. Each principal has its own prefix, which the server names in `Welcome`.
- An acknowledgement makes a shard forget an outcome, and `Resolve` then answers "not committed". Attempt IDs appear in error
  messages, so any client could have made another apply a transaction twice. Mixing the principal into the nonce was
  rejected, because an operator's `Resolve` would then give a wrong answer. A session without the admin right may now
  acknowledge only commits that succeeded on that connection. Request IDs must rise, or one request's success could stand for another's.

## Cost

All on a machine with a load average of 80 to 185 on 32 cores.

| measurement | without | with |
|---|---|---|
| `bench reassign`, closed loop, 8 alternating runs: commits/s | 4,037 to 7,143, median 5,322 | TLS: 4,103 to 5,355, median 4,461 |
| the same: server CPU per commit | median 624 µs | TLS: median 720 µs |
| 4 pairs side by side: commits/s | 2,306, 2,603, 2,255, 2,594 | TLS: 1,965, 2,151, 1,991, 2,409 |
| 4 pairs side by side at 2,000/s: server CPU per commit | 1,055, 788, 867, 738 µs | TLS: 1,016, 832, 869 µs; the fourth fell behind, at 1,400/s |

Encryption and record handling are 3.8% of a server's profile, which does not explain 13%. One guess was that TLS bypassed the raw
socket calls of the plain path; the profile shows that it does not. The rest of the difference is unexplained.

Verifying an ES256 token takes 139 µs, and HTTP did it for every call. Verified tokens are now kept until the next reload of
the files. A small HTTP read took 2.5 ms with a token and 1.3 ms without TLS before, and 1.2 against 1.1 ms after, though under different load.
