# Independent test of the parallel backup and the partitioned feed

## Method

Five server processes (F = 1, 32 shards), and 24 to 64 writers on 400 objects with a unique, an array and a `partition_by` index and a schema. The writers swap unique values, delete, recreate and move objects,
edit references and add to counters, each transaction with its own annotation. Exports, backups, a continuous backup and two workers of one consumer ran throughout. Every 2 s, a server was killed, stopped, paused
or emptied, or the continuous backup or a worker was killed.

Five runs had 128,000 acknowledged transactions: one without faults, two with, and two that began on b69ded6, rolled one server back, upgraded all under load, and then had faults. The clients' records were
compared with the feed, and everything else with a replay of that feed.

## Verdicts

| promise | verdict | evidence |
|---|---|---|
| A backup has every acknowledged commit, and whole transactions. | Held | Each of 212 backups equals a prefix of the feed with all earlier acknowledgements. |
| The same with wrong clocks. | Not checked | The processes shared one clock. Only the simulator covers it. |
| An export and the feed from its cursor have each change once. | Held | 207 exports equal the replay through their cursors, with counters. |
| Every cut of an archive restores. | Held | 96 random cuts were exported. 20 restores into 7 to 34 shards, 15 of them after killed runs, equal their states. The indexes of 18 were compared by `verify`, and none differs. Nor do those of one with 612,000 entries of array indexes, and a schema that every object violates. |
| A replay may exceed its memory. | Held | 1.1 GB of objects, rewritten twice, equal the source. |
| A full temporary directory loses nothing. | Held | A file size limit stood in for it. The command fails before it writes to the cluster or the output. |
| Partitions and partitioned consumers lose nothing, and keep each key's order. | Held | 3 and 16 partitions, and a consumer with 5. |
| Previous values, annotations and histories are right. | **Broken** after an exclusion; fixed | Otherwise 111,000 previous values and every key's history equal the replay, also in logs that b69ded6 wrote. |
| They stay within the reader's rights. | Held | A prefix right and a range right, with each selection and with partitioned consumers. |
| The limit on previous values stops no import or expiry. | Held | 60 objects of 900 KB were replaced, deleted and expired. |
| An exclusion never makes an archive silently incomplete. | Held | Times and cursors within it are refused, and a full backup follows it. The standby was not checked. |
| Backups and archives of b69ded6 restore, and its cluster upgrades under load. | Held | With its consumer worker and continuous backup running. |
| A page has at least one transaction, of any size. | **Broken** twice; fixed | Below. |

No existing test of these packages had become weaker.

## Finds

**A key's history hid an ended exclusion.** After `--exclude-prefix pos/` had been set and removed, `changes --key pos/1 --since TIME` printed two of three changes, and succeeded. The first fix recorded the end of each exclusion in the
retention, as the request's time plus 10 s. That still omitted a change silently if both its session server and its leaders learned of the request later. A shard's last excluded commit is exact, but never passes while any other
prefix is excluded. So an excluded commit now names its prefixes and its wall time, each shard keeps the highest times for each prefix, and a read of one key that would pass them fails as expired. Beyond 128 prefixes, the empty
prefix replaces the first ones, which only refuses more reads. Tests: `TestKeyHistoryFailsAfterALateExcludedCommit` and `TestChangeFeed/previous_values_and_exclusion`.

**One transaction closed its reader's connection.** 16 MiB of writes, 16 MiB of edited objects and their previous values make a page of 48 MiB, and a client's queue has 32 MiB. The next response, such as that of a lease's renewal,
closed the connection. At 100 Mbit/s a consumer got nothing in 20 s, and got the batch in 3 s without previous values. One large frame no longer counts towards the queue, and the batch arrives in 4.4 s.
Test: `TestLargestTransactionOfTheFeedReachesASlowClient`.

**One transaction reset a link between servers.** The consumers' server sent a copy for each of eight consumers to their workers' server at once. The link overflowed, the consumers' shard got a new leader, and that did the same
when the inherited leases had expired, every 11 s. I inferred that from the counts of resets and elections. Some runs passed, probably when one server had both roles. Large pages now wait for the receiver's echo, as reads do.
Six runs with up to 30 consumers then finished: five within 3 s, and one in 11 s, with three link resets whose cause I did not find. The event loop still copies each page. Test: `TestPagesOfConsumersDoNotFloodALink`.

**`export FILE --cursor-file FILE`** replaced the export by its cursor. It is refused.

## Wrong guesses

- An exclusion could omit a batch whose adds to a retained key cancel each other. The commit keeps the add of 0, and servers require that.
- A resumed restore could be refused by the schemas of its first run. Its commits are exempt.
