# Listing an object's counters

**Problem.** `qgraph get --json` and `scan` showed no counters, so an operator took an object for complete when it was not. No read returned their names.
`/v1/get` and a commit's conditions read counters one after the other: 500 took 500 round trips.

| option | verdict |
|---|---|
| Return the names as a hint, then read each counter | A counter that is created meanwhile is a phantom: the view shows one half of a transfer. |
| List the names before and after the values | Exact, but a view that is refreshed at an earlier instant would never match a later list. |
| A snapshot, as `export` takes | It needs the admin right and pauses every shard. |
| **Read the item that moves use** | Chosen. It has the body and all counters, and its version changes with any of them, so validation and refreshing need no change. |

A client may now read and validate that item, but not name it in a commit. The cost is that the two commands fetch each body twice.
`/v1/get` still returns only the counters that it names, since the others would make reads of a hot object conflict with its adds. It now reads them in one request.
