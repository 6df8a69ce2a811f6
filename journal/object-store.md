# Writing checkpoints to Pebble

## Problem

A checkpoint is one atomic, durable batch of 10^5 to 10^6 mutations. Pebble's own log is off, since the server's log
covers the same data.

## Options

`go test ./internal/storage/pebblestore -bench Checkpoint -benchtime 8x` with `GOMAXPROCS=4` and no cgo: the same 300,000
keys with random 300-byte values, eight times. Three alternating runs on a busy 32-core machine; CPU includes compactions.

| | CPU per mutation | time per checkpoint | allocated per checkpoint |
|---|--:|--:|--:|
| sorted batch, then flush | 7.6, 6.7, 7.5 us | 1.11, 0.97, 1.11 s | 310 MB |
| write tables, then ingest | 5.1, 5.5, 5.6 us | 0.87, 0.98, 0.99 s | 21 MB |

Ingestion was chosen, mostly for the memory: a batch is a second copy of all dirty data. A checkpoint of 100 mutations
takes 2 to 3.5 ms either way, so every synced batch is ingested and there is no threshold.

An ingestion is durable at once and does not flush a memtable that it does not overlap. It would overtake the unsynced
batches of a shard transfer, and a crash would leave a checkpoint that names missing objects. So the store flushed first.
Once transfers were ingested too, only the cleanup at a start still wrote unsynced batches, and that path was removed.
`Excise` would free a deleted range sooner than a range deletion, but it also removes the range from open snapshots.

## Pebble's failure handling

| Pebble's behaviour | what the store does |
|---|---|
| A failed flush is retried forever, while writers wait. | The first background error fails the store. Writes run on their own goroutine, so their callers can return. |
| Corruption calls `Logger.Fatalf`. | The event listener records `storage.ErrCorrupt` instead. |
| A failed manifest write calls `Fatalf`, which must not return. | The goroutine blocks, `Close` times out, and the server exits. |
| `Open` does not mark a missing table or manifest as corruption. | Every error of `Open` that is not the operating system's counts as corruption, and so does a missing file. |
| A damaged manifest record is taken for a torn tail, and an earlier state opens. | Not detected here. The log then either repeats the lost checkpoint, or has been truncated and reports the gap as corruption. |
