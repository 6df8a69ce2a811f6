# A start on a nearly full disk sometimes panicked

- **Found by** an independent test of the core, on real servers.
- **Symptom.** 8 of 489 starts on a nearly full disk ended with a panic inside Pebble, such as "integer divide by zero" or "element has outstanding references", instead of "no space left on device". No data was lost.
- **Cause.** `pebble.Open` (v2.1.7) can start a compaction before it writes its OPTIONS file. If that write fails, it closes the file cache without waiting for the compaction.
- **Fix.** The store has its own compaction scheduler, which permits none until `pebble.Open` has succeeded. Pebble's default cannot be wrapped, because its constructor is not exported.
  A probe of the free space before the start would leave a race, and miss other I/O errors.
- **Cost.** None measured. The concurrency limits are unchanged.
- **Test.** `TestOpenOnAFullDiskFailsWithoutStartingACompaction` panics without the fix.
