# What status and the import tell an operator

## Slow transactions

An application's p99 was 892 ms while `qgraph_commit_seconds` said 21. That metric starts at the coordinator, so it omits the wait for an advisory lock and all reruns.

The client now divides each transaction's time into phases, and records its conflicts. The server counts conflicts by key where responses leave the event loop, not
in the protocol: that one place sees refusals, grants and the call worker's transactions, and the simulator's state stays as it was. A window keeps 1,024 keys and drops later
ones, instead of running a heavy-hitter sketch, because a key that matters is among the first of each window. The browser test shows the same gap on a busy
machine: commits had a p99 of 42 ms, while `depot/7` waited 117 ms on average and up to 619 ms.

A call waits in its worker's queue, which no response shows. So the server lists the keys of calls that took 100 ms or more.

## An outage in one line

With three of seven servers killed, the page said "Servers ready 1 of 7". A server is not *ready* if any of its shards lacks a leader, so the survivors looked broken, and an operator
might restart them, which prolongs the outage. They now have the state `waiting`. The first version also gave it to restarted servers without a vote; an existing test showed that
those must stay `recovering`.

The summary is built once, in Go, for the command and the page. It cannot say "data is safe" while a shard is down: a commit is on three disks, which may be exactly the three that are
down. So it states that condition. `cluster forget` appears once, with the word "final".

## Export of intact shards

A barrier needs every shard, so a partial export cannot be a consistent cut. It pins each shard by itself, and says so. The first version waited only for "unavailable", but a shard without a leader
answers "retry", so every attempt took 15 s and then failed. With 3 of 7 servers lost, it now exports 229,106 of 400,000 objects, from 585 of 1,024 shards, in 8 s on a busy machine. Five of those seconds are the wait for elections.

## CSV

Quoting does not stop a spreadsheet from running `=...`. An apostrophe does, but an import must not strip apostrophes from other people's files, and Base64 would make the cell unreadable.
So a last column names the changed cells.

Files written by pandas, R and mongoexport themselves found what the project's fixtures had not: R's `write.csv2` was refused, because its quoted first column matched the key under the comma
dialect too. Decimal commas, JSON arrays and `ObjectId(...)` had no way in. Of 111 variants of two samples, none was misread silently. No file from Excel itself was available.
