# A reload crashed HAProxy, and refused a few commits

## How it showed

In a model-run test, 2 of about 9,000 commits got 503 during eight reloads with `haproxy -sf`.

## Cause

Two processes cannot share the relay's abstract socket, so the new one made the old one pause its listeners. HAProxy 2.6.12 crashes when it pauses an abstract socket: each of the eight old processes ended with SIGSEGV.
That broke all its connections, and left the socket unbound for a moment.

## Options

| option | result |
|---|---|
| Wait between the retries to the relay | The 503s went, and hid the crash, which only the attempt to write a test showed. |
| A loopback port | Not tried. Two proxies on one host would silently share it. |
| A socket file beside the configuration | Chosen. The new process replaces it atomically. No commit got 503, and every old process exited with 0. |

The cost is that the configuration's directory must be writable. If it is not, HAProxy does not start, and names the path.

## Test

`TestHAProxyFinishesACommitDuringAReload`.
