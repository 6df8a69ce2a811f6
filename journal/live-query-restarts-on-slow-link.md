# Live queries on a slow link never finished loading

- **Found by** an independent test of the fixes to watches.
- **Symptom.** Twenty queries of 3 MB on a link of 1 MB/s had no first frame after 249 MB.
- **Cause.** An update was dropped, and begun again, if no frame of it could be sent for 10 s. One window took longer than that.
- **Fix.** Only an outdated update is dropped, and after a minute.
- **Limit.** A changing result of over 1 MiB still starts again if its query gets less than about 17 kB/s (`TestSlowClientGetsAChangingResult`, expected to fail).
- **Test.** `TestSlowClientGetsEachItemOfAnUnchangedResultOnce`.
