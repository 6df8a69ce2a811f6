# One transaction of adds stopped a standby

- **Found by** a model-run test.
- **Symptom.** One transaction added to a counter of 9,900 objects of 140 kB. The follower took over 2 GiB, and failed for ever because its segment had 1.4 GB.
- **Cause.** An update has the whole object, so that writing it twice is harmless. A window's limit counts only the changes. Changes of groups had the same fault.
- **Options.** Writing only the differences of the counters needs a read in each batch, and a difference can overflow. It would save rewriting the object, but was not built.
- **Fix.** The redo log omits an unchanged content of over 1 KiB. The writer reads it again, at most 8 MiB per read.
- **Cost.** Such an object is read twice, and written once instead of twice. The case's follower now peaks at 482 MiB. One window of adds took these times in three alternating runs, on a busy machine.
  The first row runs the same code in both columns, and so shows the noise.

  | objects | with the content, s | without it, s |
  |---|--:|--:|
  | 20,000 of 100 B | 2.1; 2.6; 1.7 | 2.8; 3.0; 1.4 |
  | 10,000 of 2 kB | 2.1; 1.9; 1.9 | 1.9; 2.3; 1.8 |
  | 300 of 140 kB | 4.7; 3.5; 3.4 | 3.6; 2.7; 2.2 |

- **Tests.** `TestSegmentOmitsLargeUnchangedContentAndStopsAnEarlierRelease`. Two in five values of the applier's crash tests are now that large.
