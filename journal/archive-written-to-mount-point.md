# An archive continued in an empty mount point

- **Found by** an independent test of the operator's tools, by reading.
- **Symptom.** If the archive's mount vanished, files went to the local disk without a message, and the archive got a gap.
- **Cause.** Each write created its directory.
- **Fix.** Only the first does. Later ones fail, and are reported and repeated.
- **Test.** `TestPutFailsOnceItsDirectoryHasVanished`.
