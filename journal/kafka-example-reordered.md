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

## Test

`TestNoChangeIsSentAfterARefusedOneOfItsKey`.
