# Idle workers excluded a consumer's acknowledgements

- **Found by** an independent test of the clients.
- **Symptom.** With 600 workers on one server, 2 of 20 transactions were delivered in 40 s.
- **Cause.** Acknowledgements and renewals shared the limit of 512 requests with long polls.
- **Fix.** Long polls, settlements and other requests have separate limits.
- **Test.** `TestLongPollsDoNotExcludeAnAcknowledgement`.
