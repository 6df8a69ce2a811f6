# Python called a resolved outcome unknown

**Found by** a model-run check of recorded histories.

**Showed as** a `QGraphError`, which means not committed, with the code `unknown` and the message that the outcome is unknown. None of 618 such requests had committed.

**Cause.** After resolving its key as not committed, the client copied the last error of the request.

**Fix.** It raises `deadline_exceeded`, because such a request is repeated until its timeout.

**Test.** `test_resolved_request_is_not_reported_as_unknown`. **Cost.** None.
