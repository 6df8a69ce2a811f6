# A restore had a function that was removed while the archive did not answer

- **Found by** an independent test of the operator's tools, on real processes.
- **Symptom.** S3 accepted requests and did not answer for 23 s. Two functions were removed, 8 s apart. `restore --as-of` a time 15 s after the second removal had the second function.
- **Cause.** One goroutine polled and uploaded the functions, so a blocked upload stopped the polling. The [earlier fix](functions-archived-late.md) covered only uploads that fail at once.
- **Fix.** `pollFunctions` runs in its own goroutine and queues each state with its cut, as `takeCuts` does for changes.
- **Cost.** The writer holds the queued modules in memory.
- **Test.** `TestFunctionsArePolledWhileAnUploadBlocks`.
