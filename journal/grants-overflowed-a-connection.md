# The grants of locks overflowed a client's connection

- **Found by** a reading of [the fix for slow links](slow-client-links.md), and reproduced on a server.
- **Symptom.** A client with 100 lock requests, each of which had 1 MiB of stale objects, lost its connection.
- **Cause.** A grant has the copies that have changed, and the pages of its scans. Unlike the results of reads, they were sent however much output was waiting.
- **Fix.** Under the limits that defer a read, a grant has only the keys of its copies, as stale keys, and no pages. Both clients already read what a grant lacks, and the commit validates every read.
- **Cost.** On a congested link, a run under the lock needs further round trips, so its lease may expire. Clients search the stale keys linearly for each read.
- **Test.** `TestGrantsThatExceedTheOutputQueueHaveOnlyTheKeysOfTheirCopies`.
