# A deduplication in a plain `HashSet` passed with hourly windows

Status: fixed.

Found by a model, testing right and wrong jobs of ordinary shapes. The job forgot all ids at each restart, and passed 32 seeds with duplicates proved. One seed in 132 failed.

**Cause.** The default span is 120 windows. With 20,000 events over 120 hours, a resend that comes within a minute nearly always lies in the same batch as its original, so no checkpoint parts them.

**Fix.** If resends are that sparse, every second seed is executed once more over a span in which about four fall within one delay, and of at least half an hour. Only a failure of that execution counts. The finder's job now fails 14 of 32 seeds.

| Dropped | Why |
|---|---|
| Taking the original from the batch before | It breaks `resent-within`, and fails a right job that forgets ids after ten minutes |
| Cutting batches in two | By estimate, only about 3 restores in 100 would still fall within the minute |

**Cost.** Half as many executions again, for such specs alone. No run yet owes a restore between a record and its resend.

**Test.** `StagesIT.restoresFallBetweenRecordsAndResendsThatFollowThemClosely`.
