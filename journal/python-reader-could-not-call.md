# With only a read right, Python could not call a function

- **Found by** a model-run test.
- **Symptom.** `Client.call` of a function that only reads got `permission_denied`, although plain HTTP succeeded.
- **Cause.** Python adds an idempotency key to each call. Its record stores the result, which [a reader may not](reader-stored-call-results.md).
- **Options.** A server that ignored a reader's key would silently break the promise of a key that the caller has chosen. To drop the key after any denial could repeat a writer's commit.
- **Fix.** After exactly that denial of its generated key, the client calls without one. The function then has no write right, so a repeat is safe, unless the caller gains one during that call. The denial has no code of its own, so the client recognizes its text, which released servers send too.
- **Cost.** Such a call takes two requests, and the first is logged as denied.
- **Test.** `test_reader_calls_without_an_idempotency_key` in `clients/python/tests/test_tls.py`.
