# HAProxy's relay stalled writes at the connection limit

## How it showed

A model-run test opened as many connections as HAProxy's `maxconn`. Reads on them were answered at once, and commits hung. The file of 65449ab committed.

## Cause

Since [the fix for repeated commits](haproxy-made-clients-repeat-commits.md), each write needs a second accepted connection, which counts against the same global limit.

## Options

| option | result |
|---|---|
| Exempt the relay from the limit, or derive the clients' limit from the global one | We know no such setting in HAProxy 2.6. |
| Limit only the clients' frontend | Not tried. The global limit follows from the descriptor limit, and could be the lower one. |
| State both limits | Chosen: 9,000 in all, and 8,000 for clients. |

One spare connection is enough for progress, because further writes wait in the relay's backlog. The cost is a fixed limit, which a larger site must raise. `haproxy -n` overrides the global limit, so a value up to 8,000 there
brings the stall back unless the frontend's is lowered too. The finder's case uses `-n 100`, and passes only with the frontend's limit at 90.

## Test

`TestHAProxyCommitsAtItsConnectionLimit`.
