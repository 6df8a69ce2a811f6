# A committed batch ran again

**Found by** two independent tests of other fixes, separately. It was in no release, and lasted from 32f6c60 to this fix.

**Showed as** a hot object that counted 1,678 after 1,326 successful updates, with no fault, beside large views on the same connection.

**Cause.** Two fixes met. That for [slow links](slow-client-links.md) replaces a large response by a request to retry while a client's queue is full, and took every
response with items for a read. That for [provisional versions](provisional-versions.md) then put items into the response of a committed batch. The client took the
replacement for a refusal, and reran the members. The simulator has no such queue, so it could not see this.

**Fix.** A session records the IDs of its reads, scans, traversals and queries, and defers only those. A list of the responses to spare would break again with the next new one.
The HTTP gateway charged the same items to a call's read limit, and no longer does.

**Test.** `TestOnlyReadsAreDeferred` in `internal/server`.
