# Promises that the release 141b739 did not make

Three independent tests listed these from the manual of commit fdd7afd. None of them wrote the code. Sources are in brackets.
Their finds have their own files in this directory. None judged a feature to be half built.

## The core

- C1. A moved object is read and written on its new shard alone, if the client or its server knows the location. [docs/guarantees.md, 5]
- C2. A move keeps key, value, references, counters and version; readers and watchers do not notice it, and it fails no condition. [docs/data-modelling.md, Groups; docs/http-api.md]
- C3. `SetGroup` reads nothing, gives `ErrNotFound` on an absent object, and may move up to 16 MiB. [group.go; docs/go-client.md, Errors]
- C4. `Put` keeps a group; an object that is created again after `Delete` has none; objects over 128 KiB, with a tag or with a declared group never move automatically. [docs/data-modelling.md, Colocation]
- C5. Servers move objects that are used together to one shard, without hints. [docs/data-modelling.md, Automatic placement]
- C6. A view of changing objects usually runs twice, however wide or slow, and shows one instant of its call. [docs/go-client.md, Contention and failures]
- C7. No caller can tell that it was batched. [docs/design.md, M1 to M3]
- C8. Queries and counts of key prefixes have no phantoms, and see the transaction's own writes. [docs/guarantees.md, 2; query.go]
- C9. Servers wake a `Wait` when an object, counter or range that it has read changes. [docs/go-client.md, Transactions]
- C10. A server that stopped cleanly keeps its vote, once it reaches a majority of the peers that were running when it stopped. [docs/guarantees.md, 1; docs/runbook.md, Several servers down]
- C11. Those peers may have restarted cleanly too; with two servers down, a clean restart of a third does not stop its shards. [docs/runbook.md; CHANGELOG.md]
- C12. If the servers split, the Go and TypeScript clients send each transaction to the part that has its majorities. [docs/guarantees.md, 5]
- C13. `can-stop` and `/restartz` succeed only if every shard keeps its quorum. [docs/runbook.md, Monitor]
- C14. A frame of a watch with a transaction has all earlier ones of the same client. [docs/go-client.md, Watches]

## Indexes [docs/indexes.md]
- IX1. Servers maintain every index in each writer's transaction, so it is never out of date. [introduction]
- IX2. Creating an equal index changes nothing; one with another definition is refused. [introduction]
- IX3. Creating and dropping need the admin right; writers need no further right; a list has only indexes with readable prefixes. [introduction]
- IX4. Numbers compare exactly (7 = 7.0, never "7"); `:time` compares instants; a value that does not fit is null, and the write succeeds. [Fields]
- IX5. Only objects that meet all conditions have entries; `<` and `>` hold within one type; `!=` negates `=`. [Partial indexes]
- IX6. A unique index refuses a transaction that leaves two objects with equal non-null values; a swap is allowed. [Unique indexes]
- IX7. The violation names the index and both objects, but not an unreadable existing one. [Unique indexes]
- IX8. Expiry deletes an object, with its counters, only after a majority of clocks has passed its time; never one with a null time or a failed condition. [Expiry]
- IX9. A write that moves the time forward saves the object if it commits first; no deletion follows a drop; sweeps run once a second. [Expiry]
- IX10. A build runs beside reads and writes, resumes after any failure, outlasts its client, and ends. [Building and dropping; guarantees.md, Background work]
- IX11. `ready` is complete; `failed` names the objects; queries fail unless `ready`. `verify` checks entries, and a restore rebuilds them. [Building and dropping]
- IX12. Limits: 64 indexes, 8 conditions, 16 MiB of entries per object and index, 32 MiB per transaction (`ErrTooLarge`). [Cost and availability]

## Queries [docs/queries.md]
- Q1. A query or count is strictly serializable in `View`, `Update` and functions, sees own writes, and has no phantoms. [introduction, Conflicts]
- Q2. Order is by the fields (null, false, true, numbers, strings by their first 128 bytes), then by key; one bound alone selects its own type. [Ranges]
- Q3. A missing or building index, or a value that does not fit, gives `ErrInvalid`. [Ranges]
- Q4. A full page has a cursor, which never expires and works on any client; pages have each unmoved object once. [Pages]
- Q5. Writes after a full page's last result do not conflict; a view that begins with a query is one request and one run. [Conflicts]
- Q6. `Wait` after a query returns once its result may have changed. [Conflicts]
- Q7. An HTTP commit can depend on a page's version or a count. [http-api.md, Conditional transactions]
- Q8. A query needs the read right on its whole prefix, or its index's. [Rights]

## Functions [docs/functions.md]
- F1. A call is a transaction with the promises and results of `Update`; a result or error rests on current data. [Call]
- F2. Every run starts from the state after `init`, with a clock and random numbers, and without files or network. [Write]
- F3. After a lost reply the client finds outcome and result itself; `ResolveCall` returns both for 24 hours. [Call]
- F4. With an idempotency key, a repeat returns the first result; another name, key or argument is refused. [Call]
- F5. `tx.Wait` works until the caller's deadline. [Call]
- F6. With `--call` or `--admin` a function has every key, otherwise its caller's rights; `GetCaller` is the credential's name. [Rights, Write]
- F7. A failed function commits nothing, and gives a `*function.Error` with a listed code. [Errors]
- F8. A call runs one version; one that starts after `deploy` runs the new one, except on named cut-off servers. A refused module changes nothing. [Deploy]
- F9. `deploy` and `remove` need a majority of servers and no shard; backups include functions. [Deploy]
- F10. The limits of time, memory, stack and sizes hold, and slow runs leave room for others. [Limits]

## Live queries [docs/live-queries.md]
- L1. After each frame, members, order, bodies and counters are the result on one serializable snapshot, which never goes back. [Guarantees]
- L2. The first frame includes all that the same client had committed or read. [Guarantees]
- L3. A failover, reconnection or move causes no frame; a live query takes no lock. [Guarantees]
- L4. An unreadable member ends it with `ErrPermissionDenied`, and a dropped index with `ErrInvalid`. [Guarantees]
- L5. 10,000 members, 16 MiB and 16 counters (`ErrTooLarge`); an eighth of `--memory` per server (`ErrOverloaded`). [Limits]
- L6. An EventSource reconnects by itself unless the failure would recur. [http-api.md, Watches]

## Change feed [docs/changes.md]
- C1. It has every committed transaction, whole and once, with its time and principal; batch members are separate. [What it contains]
- C2. A transaction follows those that it read or replaced and its client's earlier ones; every prefix is a consistent state. [What it contains]
- C3. Moves, groups, index entries and idempotency keys do not appear. [What it contains]
- C4. Cursors sort as strings; if `HasMore` is false, the cursor follows every earlier commit. [Reading with your own cursor]
- C5. A cursor, then an export, then the feed gives a complete copy. [Reading with your own cursor]
- C6. Consumers deliver at least once: ordinary ones in the feed's order, shared ones in each key's. A dead worker's batch returns after 10 s. [Consumers]
- C7. Creating an existing consumer keeps its cursor; acknowledging a taken lease is `aborted`. [Consumers, Interfaces]
- C8. A cursor before a dropped change, or of another cluster, fails with `ErrCursorExpired`, and never skips. [Retention]
- C9. Changes survive failovers, restarts, rebalancing and lost disks. [Retention]
- C10. A reader gets only readable keys; only its owner and administrators use a consumer, and each use checks the prefixes. [Rights]

## Groups [docs/data-modelling.md]
- GR1. A move keeps key, value, references, counters and version; readers, watchers and conditions do not notice it. [Groups; http-api.md]
- GR2. A group is on one shard; `Put` keeps it; a tagged key cannot have one; `SetGroup` needs the write right. [Groups; security.md, Rights]

## Roles and OpenID Connect [docs/security.md]
- OI1. A token needs issuer, audience, expiry and signature; rights are the union of its groups' roles; claims such as `admin` have no effect. [Company sign-in]
- OI2. A changed role reaches open connections within seconds, and clients connect again with their new rights. [Company sign-in]
- OI3. Keys are fetched at the start, every 5 minutes and for an unknown ID, and kept while the provider is down; with none, the answer is "unavailable". [Company sign-in]
- OI4. Principals are named `oidc:NAME` and can be revoked; an unverified `email` is refused. [Company sign-in]
- OI5. A renewed token with the same name and rights keeps the connection, cache and watches. [Present a credential]
- OI6. Administrative actions, exports, refused credentials and denials are in the audit log; tokens never are. [Audit log]

## Upgrade and operations

Upgrade
- Restarting one server at a time upgrades 141b739 while it serves; data migrates in place. [runbook.md, Upgrade]
- The cluster version rises to 2 about a second after every server is ready with the new binary; a down server delays it. [runbook.md, Upgrade]
- Until then the same procedure rolls back, unless damage has been isolated; afterwards the old binary refuses the directories, and peers refuse it. [runbook.md, Upgrade; formats.md, Damage]
- A server sends and logs only what the cluster version allows. [formats.md, Cluster version]
- The new `backup`, `export` and `restore` need cluster version 2; the old program takes the backup before an upgrade. [CHANGELOG.md]
- Older clients keep working, also with moved objects. [CHANGELOG.md; formats.md, Moved objects; leads.md, 1]
- `cluster can-stop` and `/restartz` succeed only if every shard keeps its quorum; `/livez` fails only for a stuck event loop, `/readyz` while stopping, restoring or without a leader. [runbook.md, Monitor]
- `status` and `cluster wait` say which failures the cluster survives now. [runbook.md, Monitor]

Backup and restore
- A backup or export is the state at one instant, and respects real time between all clients; it pauses commits for one round trip. [data.md, Backup]
- After Ctrl-C, a hang-up or a closed pipe, the command removes its temporary file and releases its snapshot. [data.md, Backup]
- A backup has groups, index definitions and functions, and no roles, revocations, feed or consumers. [data.md; security.md; changes.md, Retention]
- A restore refuses a cluster with an object or index, and builds the indexes before it admits clients. [data.md, Restore]
- Until it has finished, the cluster refuses applications, also after a restart; of two runs the later takes over. [data.md, Restore]
- A client moves only to a cluster restored from its own, through up to 15 other restores. [data.md, Restore]

Continuous backup
- `--as-of TIME` has every commit acknowledged before the first printed time, and none begun after the second; without cuts for 9 s it extends to TIME; a time outside the archive is an error. [data.md, Continuous backup]
- Such a restore has the indexes, groups and idempotency keys of that time; deployments are archived within 5 s. [same]
- The lag is normally 1 to 2 s, and `status` shows it. An unreachable archive delays no commit. [same]
- The command continues where the archive ends; after the retention it says so and takes a full backup. [same]
- It deletes what only times before `--keep` need. [same]
- Archives are a directory (synced, owner-only) or S3, optionally encrypted with age; the writer needs only the public key. [same]
- `restore --check --as-of` reads all that a restore would. [same]
- The runbook's commands repair the objects that one principal has damaged, apart from the listed cases. [runbook.md, Repair damaged objects]

Import and export
- Different rows with one key are bad rows, unless `--duplicates last` or `merge`; deletions remove counters too. [data.md, Import]
- Ambiguous cells and numbers are refused with the flag to pass; a flag whose field is in no row fails the import, and under 16 MiB writes nothing. [data.md, Import]
- It reads the output of PostgreSQL, pandas, R, Excel and mongoexport, and JSON arrays. [data.md, Import]
- `--group-field` sets groups; an empty field keeps the group. [data.md, Import]
- An import stops at the first unique violation, and keeps its committed batches. [indexes.md, Unique indexes]
- A CSV export is safe in a spreadsheet, and imports back; `raw-csv` changes no cell. [data.md, Export]
- `export --skip-unavailable` salvages the other shards when some are lost for good, and lists those. [data.md, Export]

Verify, damage and erasure
- `verify` also checks locations and recomputes each ready index. [CHANGELOG.md; indexes.md]
- A scrubber reads all tables; a damaged block, index, filter or footer costs only its keys, and those replicas keep voting. [formats.md, Damage]
- A damaged block of the change log drops its segment, which the server copies again. [formats.md, Change log]
- A damaged checkpoint record, MANIFEST or `identity` is replaced by its copy, and one log sector from parity. [formats.md, Damage]
- With every replica damaged, the readable objects are served. [formats.md, Damage]
- A deleted value is in none of a server's files one `--erasure-interval` later, plus the rewrite, also when idle and across restarts. [security.md, Erasure]
- Other copies last as the table there says: change log, archive, call results, and MANIFEST until the second restart. [security.md, Erasure]

Runbook
- A server that stopped on SIGTERM votes again once it reaches a majority of its former peers. [runbook.md, Several servers down]
- `forget` takes effect once most servers run, and refuses to leave fewer than three intact replicas. [same]
- Any or all addresses may change or be swapped, given one current `join` address. [runbook.md, Changed addresses]
- Several machines may run `init` at once. [runbook.md, Install]
