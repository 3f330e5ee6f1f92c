# A right job that purges failed `init`'s own draft

Status: fixed in 0.6.0.

**Found by** a model, using the product as a newcomer would. A count-or-time trigger that returns `FIRE_AND_PURGE` failed 16 of 16
trials.

**Cause.** Every firing had to hold all events so far, and `init` knew purging only by Flink's wrapper class.

**Fix.** With `purges: true` a firing holds either all that the last one held and the records since, or only those since. Its
lineage tells which. `init` drafts the key for every trigger of the job's own, as true if the trigger's fields or code name a
purge, and marks it. Without the key, the finding names it.

**Test.** `TriggersTest`, with `PURGES_AT_THREE`. `init`'s part was checked only by the case that first showed the bug.

**Cost.** A second set of totals for each window of such a stage. Sessions of which only some parts were purged when they merged
are not followed, and fail.
