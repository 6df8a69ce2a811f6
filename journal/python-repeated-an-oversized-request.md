# Python repeated a request of over 32 MiB

**Found by** a model-run test of the documented limits.

**Showed as** 10 s of retries, 620 to 800 MB in the client, and then a transient `resource_exhausted`. 6 MiB of control characters in a `str` did the same, within the limits.

**Cause.** The gateway's refusal of the size has the code of an overload. Each retry encoded the request again, and the tracebacks probably kept the copies. JSON needs six bytes for a control character.

**Fix.** The client encodes a request once, and refuses one of over 32 MiB itself, with `invalid_argument` like any other that is too large. A text that escapes would lengthen
by over three quarters travels in base64, which has the same digest for an idempotency key. The server's code stays, because it is documented, and is that of gRPC.

**Tests.** `test_request_over_the_size_limit_is_not_sent` and `test_text_of_control_characters_fits_in_a_request`.

**Cost.** One more JSON encoding of each text that is written.
