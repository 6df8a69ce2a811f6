# What a restore does with consumers, roles and revocations

## Consumers

A consumer's cursor is a position in the source's feed, which the restored cluster lacks.

| option | failure |
|---|---|
| Leave consumers out, as before | A worker calls `CreateConsumer` at its start, gets `latest`, and silently skips what it had not acknowledged. |
| Start at the restored feed's end | The same skip, for everyone. |
| Start at its beginning | Every object arrives as news, and deletions are still skipped. |
| Continue those that had caught up, expire the others | My first choice. But a backup cannot know what a consumer did afterwards: it may have processed commits that the restore undoes. |
| Expire all | Chosen. Every worker gets an error that names the cause, and the restore prints the reset commands. |

The cursor gets the cluster ID 0, so it is also expired if the backup returns to its own, emptied cluster. A continuous backup's consumer has a flag. A rule by name would have dropped a user's `backup-20270101`.

I assumed that the table's commits were in the feed. An end-to-end test restored an archive without its consumer: the change log omits them, because each acknowledgement stores a cursor.
Cursors do not matter to a restore, so only a change of a definition is logged, by writing a second key. A flag in the value would have made replicas of the former release, which apply the same log, count other changes.

## Roles and revocations

They are added last. A role of the target stays, because it may be what admits the operator. A revocation is by name, so a backup can revoke the new cluster's own `s3` or `operator`, and end the restore half way.
Skipping those silently would revive a stolen credential if the certificate authority is the same. So the restore refuses before it writes, and `--keep-valid` states the decision.

Functions are objects too, but my first version returned before any server had compiled them, and the first call timed out. The restore now asks for the first phase of a deployment.

Metadata has its own field in a block, so the object counts that commands print are unchanged.
