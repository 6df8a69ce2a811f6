# Review of the code against its dependencies

The code was read beside the sources of Pebble 2.1.7, Go 1.26's `crypto/tls` and `net/http`, and Connect. The
assumptions about system calls were checked by reading only. No mismatch that gives a wrong answer or loses a commit
was found.

## Found and fixed

| finding | fix | test |
|---|---|---|
| No test failed if replay ignored `ReplicaCheckpoint.log_sequence`. A deposed leader's entries then follow the installed checkpoint, so the log compares as worse than it is (S1). | None needed. | `internal/node/checkpoint_test.go` fails if the rule is removed, and if it skips one batch too many. |
| Any read right could hold a server's eight snapshots, or their 256 MiB, and block backups. | Backups and exports have separate limits. Only the admin right covers the empty start key, so the protocol needed no new field. The worst case is now 512 MiB. | `TestExportsDoNotBlockABackup`, for the count only |
| `crypto/tls` answers a KeyUpdate from within `Read`, and relies on that write to block. The polled socket accepted every write, so a client that never read could grow a buffer without limit. | The socket refuses writes beyond two chunks. | On the socket only: Go's TLS client cannot send a KeyUpdate. |
| `qgraph certs` did not sync the directory after a rename, so a power cut could undo a revocation. | One writer, `internal/atomicfile`, replaces three. | Atomicity and mode; no test cuts the power. |
| With `DisableWAL`, an ingestion that overlaps a memtable is queued behind it, and `Ingest` returns before it is durable (`handleIngestAsFlushable`). The store was safe only because it flushed first, for another stated reason. | The memtable path had one caller left, and is deleted. | `TestCrashKeepsEveryWrite` |

## Checked, and as assumed

| subject | assumption |
|---|---|
| Pebble | `Ingest` syncs the directory before the manifest edit. A damaged manifest record opens an earlier state, which the log repeats or reports as a gap ([object store](object-store.md)). |
| Install | A replica's old generation is deleted no earlier than its new record is saved, and frozen changes never follow their range's deletion. |
| Write-ahead log | `O_DIRECT` writes are whole pages from aligned memory. A new segment's name is synced before its first record. A reused or resurrected file is ordered by its header. |
| Identity and backup files | Write, sync, rename, and sync the directory. |
| TLS | A temporary read error keeps the partial record. A resumed session's chain is checked against the current authorities. |
| `net/http`, Connect | A write deadline does not outlast its request. A decompressor is closed on every path, which releases its charge. |
| Reused memory | Peer messages are encoded when they are sent, and local and relayed batches are copied. A request is copied before it is sent again. |

One alias is safe only by an ordering. A leader's `object.body` points into a cache item that a commit overwrites in
place. `revealCommit` replaces the body before anything reads it again, and replies that hold a body are encoded at once.

## Left as it is

- Exports still compete with each other, and there is no quota per principal.
- Removing an authority from `ca.pem` does not end the connections that it authenticated, and a server trusts it for
  outgoing connections until it restarts. The [procedure](../docs/security.md#renew-and-revoke) now ends with a restart.
- A log entry keeps its whole frame in memory, while `Limits.LogBytes` counts only the entry. The effect was not measured.

## Structure

`deadcode -test` reported nothing, every protobuf field is used, and no experimental switch remained. `duplicates`
reported generated code, import lists and declarations of the same shape. It missed the three file writers, which
differed in form. Twelve files were split off files that had two jobs.
