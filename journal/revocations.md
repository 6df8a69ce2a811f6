# Rights and revocations

## One operation per request

A read-only token could administer the cluster. `Request` had plain fields; rights were checked for the first that was set, and
`admin` was executed. On 141b739, seven of the nine other operations authorized it for a token with a write right.

An extra check for `admin` would close that pair only. A `oneof` with the same field numbers leaves the encoding unchanged, and
the decoder keeps one operation, so the check and the execution cannot disagree. It adds a wrapper allocation to each decoded
request, whose cost was not measured; the Go client keeps its wrappers in the transaction's pooled memory. `AdminRequest` keeps
plain fields, because all of them need the same right.

## Where revocations live

They were lines in each server's `ca.pem`, and failed silently: on a server that missed the file, after a missing newline, while
another TLS file was unreadable, and in commands that dialled a revoked server. The tests found a fifth way: of 16 concurrent
revocations, one was kept.

| option | verdict |
|---|---|
| A system object | Needs a quorum of its shard to write, and to read at startup. |
| A field of the layout | Its changes commit in one shard too, unless merged like the forgotten set. Every layout message would carry the whole list, and an older server would drop names when it merges. |
| A file per server, merged by gossip | Chosen. It needs no shard, and no cluster version, since an older server refuses the request visibly. |

Only the last was built. Each name has a generation, odd while it is revoked, and the higher one wins. A grow-only set is simpler,
but a mistaken revocation of a login name would be permanent. A line in a CA file always revokes again. If it only stood for
generation 1, a line added after an `unrevoke` would silently not spread.

The cost of needing no quorum: a server that is cut off accepts a name until its next exchange. A starting server asks the others
first, which a silent server can delay by 2 s. Checking only accepted connections does not expel a server: the test failed until
the connections that the others had dialled were closed too.

Five servers on loopback, on a shared machine:

| | time |
|---|--:|
| `certs revoke --address`, three runs | 65, 79, 93 ms |
| the same with one server paused | 2.0 s |
| a line in one server's file, until all refuse, three runs | 1.7, 1.9, 2.8 s |

## Terminal output

Quoting at each print statement would miss the next one, so the root command wraps both streams if they are terminals. JSON needed
it too: `encoding/json` leaves DEL, the C1 controls and the bidirectional overrides unescaped.

## Why the simulator and the audit missed these

The simulator starts below authentication, and the audit's clients send only well-formed requests and revoke nothing. The test of
rights set one field at a time; it now enumerates the schema, and fails for a field without a rule. The servers of a test cluster
shared one `ca.pem`, so none could miss it; in `test/e2e/secured_cluster_test.go` each has its own.
