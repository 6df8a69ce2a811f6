# The Kafka example reordered a key's changes after a refusal

## How it showed

In a model-run test, a broker refused one request during a backlog of 120,000 adds. A reader that followed the README's rule for repeats counted as few as 100,000.

## Cause

franz-go fails the records that are buffered for a partition, but sends those that `ProduceSync` adds afterwards. The failed ones came again after the restart, with lower cursors.

## Options

These follow from reading the library. Only the last was run.

| option | result |
|---|---|
| Cancel at the first failure | Promises run asynchronously, so a later record can leave first. |
| One record of a key at a time | A hot key would get one change per round trip. |
| A Kafka transaction | Every reader would need `read_committed`. |
| Buffer the whole batch, and then flush | Chosen. A refusal then fails all later records of its partition. |

The first record is flushed alone, because records of a topic without metadata join their buffers during the flush. The cost is that the consumer's partitions flush in turn. The case above, with its build, passes in 9 s.

## Cost

The time from the sink's start until a reader has a whole backlog, with 8 consumer partitions and franz-go's in-process broker. Three alternating runs, on three cores of a shared machine:

| changes | delay of each produce request | 65449ab | fixed |
|--:|--:|---|---|
| 2,000 | none | 25, 16, 15 ms | 20, 16, 20 ms |
| 2,000 | 20 ms | 37, 55, 35 ms | 201, 204, 223 ms |
| 120,000 | none | 364, 312, 378 ms | 289, 332, 324 ms |
| 120,000 | 20 ms | 512, 483, 443 ms | 499, 448, 420 ms |

So a small batch waits for up to one round trip to the broker per consumer partition. A large backlog took no longer.

## Test

`TestNoChangeIsSentAfterARefusedOneOfItsKey`.
