# After a failed reload, HAProxy refused every write

## How it showed

In a model-run test, `haproxy -sf` failed because a new listener's port was in use. The old process kept serving reads, and answered each commit with 503. A second process that was started and stopped did the same.

## Cause

A new process replaces [the relay's socket file](haproxy-reload-refused-commits.md) when it binds, and does not restore it on exit.

## Options

| option | result |
|---|---|
| A file name for each process | HAProxy 2.6 documents no variable with its process ID. |
| Require master-worker mode | Does not cover a second process. |
| Only a loopback port | Not tried. Two proxies on one host would share it for all writes. |
| The file first, and a loopback port if the file refuses | Chosen. Only a failed connection is retried, so no write is repeated. |

A header carries the configuration's path, and the relay answers 503 to another path. So a shared port cannot send a write to the cluster of another file. The cost is one loopback port, and one refused connection per write until the next successful reload.

## Tests

`TestHAProxyCommitsAfterASecondProcessHasExited` and `TestHAProxyRefusesAWriteFromAnotherConfiguration`.
