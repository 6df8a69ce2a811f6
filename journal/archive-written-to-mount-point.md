# An archive continued in an empty mount point

- **Found by** an independent test of the operator's tools, by reading.
- **Symptom.** If the archive's mount vanished, files went to the local disk without a message, and the archive got a gap.
- **Cause.** Each write created its directory.
- **Fix.** A directory that has been written or listed is not created again. The write fails, and is reported and repeated.
- **Failed attempt.** Counting only writes missed a restarted writer.
- **Test.** `TestPutFailsOnceItsDirectoryHasVanished`.
