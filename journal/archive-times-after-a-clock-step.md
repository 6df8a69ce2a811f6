# A step of the writer's clock made `--as-of TIME` select another state

**Found by** an independent test of the operator's tools, by reading. The [first fix](latest-cut-after-a-clock-step.md) covered only the objects of `latest`.

**Showed as**, on archives that tests wrote: one cut dated far ahead hid every later time up to the next full backup, without an error; the time that `latest`
printed selected an earlier state; and `latest` lacked the functions that were deployed before the step.

**Cause.** `FindPoint` stopped at the first file with a later time, and functions were selected by time.

**Fix.** It selects the cut with the highest time up to `TIME`, and finds the full backup, changes and functions by cursor. A time that the clock passed twice,
after a step of over 9 s, is refused with the exact times of both states. "The last cut not after `TIME`" was rejected, because one cut dated in the past would then win.

**Cost.** It lists the changes of one more full interval. A step that is longer than that interval is not seen as ambiguous.

**Tests.** `TestCutsOfAWrongClockDoNotHideOtherTimes`, `TestTimeThatTheClockReadTwiceIsRefusedUnlessItNamesOneCut`, `TestLatestHasTheLastFunctionsAfterTheClockWasSetBack`.
