# One transaction of adds stopped a standby

- **Found by** a model-run test.
- **Symptom.** One transaction added to a counter of 9,900 objects of 140 kB. The follower took over 2 GiB, and failed for ever because its segment had 1.4 GB.
- **Cause.** An update has the whole object, so that writing it twice is harmless. A window's limit counts only the changes. Changes of groups had the same fault.
- **Options.** Writing only the differences of the counters needs a read in each batch, and a difference can overflow. It would save rewriting the object, but was not built.
- **Fix.** The redo log omits an unchanged content of over 1 KiB. The writer reads it again, at most 8 MiB per read.
- **Cost.** COST
- **Tests.** `TestSegmentOmitsLargeUnchangedContentAndStopsAnEarlierRelease`. Two in five values of the applier's crash tests are now that large.
