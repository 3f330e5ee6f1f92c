# A watermark that waited less than a minute too long passed under a query and `compare`

Status: fixed.

**Found.** By a model, trying what [the fix for a lag of minutes](watermark-minutes-behind-passes.md) had left. The spec says `disorder: 5s`, the job waits 10 seconds, and the trial passed.

**Cause.** The check allowed a minute and one step, for records that a job drops and for operators that hold a watermark up.

**Fix.** Those make a lag vary, and a bound on disorder does not. If most of an input's watermarks trail by the same time to the millisecond, and none by less, a second is allowed.
Behind a filter, only the records that reach the assigner now count, so the lag is steady there too.

**What is left.** [A lag that varies](varying-watermark-lag-passes.md) is still allowed its minute. So is a steady one in a trial where a partition went idle, whose other trials fail.

**Test.** The waits of 10 and 30 seconds in `WatermarkLagIT`, and `WatermarkLagTest`.

**Cost.** A spec whose `disorder` is more than a second below its job's must now give the job's.
