# An HTTP call panicked if its function returned a failed patch

## How it showed

A model-run test called a function that returned the error of `PatchJSON`. The connection closed without a response, so a definite refusal looked like an outage.

## Cause and fix

The gateway keeps a commit's detail for that error, and a call has none. It now creates one.

The panic was logged only at debug level, with the other messages of `net/http`. To raise that level would log every failed TLS handshake as an error, so `connect.WithRecover` logs a procedure's panic instead. The request is still aborted.

## Test

`TestFailedPatchOfAFunctionIsADefiniteFailure` and `TestPanicOfAHandlerIsLoggedAsAnError`.
