# Behind HAProxy, one commit applied twice

## How it showed

A model-run test sent gRPC commits without idempotency keys through `deploy/haproxy.cfg`, and killed servers. 24 to 38 commits per run applied twice, and each returned OK. `curl --http2` repeated its POST too.

## Cause

If a server's connection dies before the response, HAProxy asks the client to repeat the request: it resets an HTTP/2 stream with `REFUSED_STREAM`, and silently closes a reused HTTP/1.1 connection. It answers 502 only to
the first request of an HTTP/1.1 connection. A maintainer describes this as intended in haproxy/haproxy issue 3414.

## Options

| option | result |
|---|---|
| `http-reuse never` on the servers' side | The finder still saw 29 doubled commits. The rule is about the client's connection. |
| TCP mode | Not tried. It ends per-request balancing, and browsers and curl repeat a request whose reused connection closes. |
| Refuse commits without a key | Not tried. It breaks documented programs. |
| An inner frontend, with one HTTP/1.1 connection per write | Chosen. It answers 502, which the outer one passes on. |

The inner connection is a Unix socket ([at first an abstract one](haproxy-reload-refused-commits.md)) that is named after the configuration's path, so two proxies on one host do not share it. Reads and watches bypass it.

The first version took 7.6 ms per commit instead of 1.6, because HAProxy gives the first request of a connection a new one to its server. So writes have a backend with `http-reuse always`. It is separate, so that they
share no connection with a slow reader of a stream.

## Results

Three alternating runs on a shared machine, median gRPC commit:

| | old | new |
|---|---|---|
| 10 bytes | 1.3, 2.8, 1.5 ms | 1.5, 1.6, 2.0 ms |
| 12 MB | 201, 263, 529 ms | 330, 296, 373 ms |

The median HTTP/1.1 commit over TLS, through the file of 65449ab and the current one, to the same three servers. Three alternating runs, on three cores of a shared machine:

| | 65449ab | current |
|---|---|---|
| 10 bytes | 1.35, 1.24, 1.44 ms | 1.43, 1.50, 1.52 ms |
| 500 kB | 7.0, 7.5, 6.8 ms | 6.2, 7.1, 6.9 ms |

With the old file, curl and Chromium each repeated a commit over HTTP/2 and HTTP/1.1, and reported 200. With the new one, and with nginx, each got 502. A death just after the response's header repeated 16 of 150 gRPC
commits with the old file, and none of 1,200 with the new.

No configuration covers a browser or curl whose connection to the proxy itself breaks. That needs an idempotency key, as the documents say. A server cannot tell the repeat from a second request with the same bytes, such as another `add`.
`TestCommitFromCurlAppliesOnceIfItsReusedConnectionCloses` shows it with curl, and is expected to fail.

**An attempt: send an interim response before a commit without a key.** curl repeats a request only if it has received no byte. With a mock server that closed the connection after applying a request:

| interim status | times that curl 7.88's request applied | Python 3.11's `http.client` | `fetch` of Node.js 20 |
|---|--:|---|---|
| none | 2 | works | works |
| 100 | 1 | works | fails with "bad response" |
| 102 or 103 | 1 | takes it for the final response | works |

So each status makes every such commit fail in some client. Choosing by the `User-Agent` would still miss a proxy that drops interim responses, or a link that loses them. To close each connection after one request is exact, but costs every request a TLS handshake.

## Test

`TestCommitBehindAProxyAppliesOnceIfItsServerDies`: both proxies, four protocols, and a death before the header, after it, and within the body.
