# One validation could hold gigabytes of contents

A review of what one request can cost, after the fixes for many reads and repeated snapshot pages. With a read-only token, one validation of 1,500 objects of 1 MB took a server with `--memory 256MiB`
from 284 to 1,119 MiB before it timed out.

**Cause.** A leader kept each object's whole body while a request referred to it, although a validation, an `Add` or a check of the location needs only the version, clock and placement.

**Fix.** Such a request keeps 1 MiB of contents, and only the headers of the other bodies. The same run then peaked at 342 MiB. A refusal names such an object as stale without a copy; a lock's grant loads the changed ones again.
A limit on the bytes was rejected, because reading many large objects in one transaction is legal.

Left: storage still reads each whole body, so a request that names more than a leader can read in 2 s is retried until its deadline (`TestValidationThatLoadsForOverTwoSecondsSucceeds`, expected to fail). A write under an index needs the content that it replaces, and keeps it.

**Test.** `TestRequestThatNeedsOnlyHeadersKeepsBoundedContent`. The simulator's seeds were also run once with a budget of 0, so that every such load dropped its content.
