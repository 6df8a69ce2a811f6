# Forked Python workers took each other's responses

## How it showed

A model-run test used a `Client` once and then forked a `multiprocessing.Pool`. Of 100 updates, up to 28 returned without a commit, and about as many raised `QGraphError` after one.

## Cause

The children inherited the idle socket, and an HTTP/1.1 response is tied to its request only by order. Reading the rest of the client found three more shared things:

- A suspended watch: whoever read first took the frames.
- A `Transaction`: a child's reads became no condition of the parent's commit, and its writes were dropped.
- A batch: a child that returned from the handler acknowledged it while the parent was still at work, and one that exited released it. Both first set an `Event`, whose lock the renewing thread could have held at the fork.

## Fix

Each of the four records the ID of its process. A child closes inherited connections and opens its own, and starts a watch again. A transaction or a batch raises `RuntimeError` there, and the child touches neither the lease nor the `Event`.

`os.register_at_fork` was not chosen for this: it misses a server that forks in C, and a socket that `multiprocessing` has pickled. The cost is one `getpid` per call.

I assumed that a transport without locks was then safe beside threads. A stress run disproved it: while other threads kept opening TLS connections, 4 of 4,091 children hung in `getaddrinfo` or the handshake, presumably on a
lock that the fork had copied. So a fork now waits for the connections that are being opened, which takes up to their timeouts if a server hangs. None of 8,547 children hung after that. The application's own use of
OpenSSL is not covered.

## Test

`test_fork_waits_for_a_connection_that_another_thread_opens`, and the four `test_forked_process_*` in `clients/python/tests/test_client.py`. `TestConditionalTransactionsAreSerializable` runs every eighth Python program in a forked worker.
