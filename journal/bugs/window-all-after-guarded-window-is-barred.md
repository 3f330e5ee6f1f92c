# A `windowAll` after a guarded window was barred in some seeds

Status: fixed.

Found by a model, trying right jobs. A grand total read only a guarded window's results. A few of 48 trials barred the run for `no-too-late-after-restore`, as in 0.7.0.

**Cause.** `LostWatermarks` noted any window that got a record before its watermark was back, even if no record can be late there. The advised guard takes only a keyed stream.

**Fix.** `PunctualWindows` finds the windows that read only the main output of one event-time window with no allowed lateness, through maps, filters and unkeyed process functions. Such a result is stamped after every watermark that its window has sent, unless that window has lost its own, and then that one bars the run. All 48 trials pass.

**Cost.** None. After a union, a side output or allowed lateness a record can be late, so such a window still needs a key and a guard.

**Test.** `PunctualWindowsTest`, and `NoWindowIT.aWindowThatReadsOnlyAGuardedOnesTimelyResultsNeedsNoGuard`.
