# A filter inside the window's function failed under stages

Status: fixed.

**Found by** a model, trying right jobs. The same jar passed under `window`.

**Cause.** The window's rule objected to the arrival of a filtered record, before any row could show whether it had counted.

**Fix.** Such a record joins the window's lineage and none of its totals, if some output compares a sum or a count of that window. A window that holds nothing else must emit nothing.

**Dropped.** Leaving it at that would blame the window's total for a forgotten filter. So a wrong total asks for a second execution, in which the arrival is wrong as before.

**Cost.** That execution, for a failing trial. Sessions, which a skipped record still joins, must filter before the window. So must a job with a formula between the filter and the window.

**Tests.** `SkippedRecordsTest`, and the habit `filters-inside` in `GeneratedShapesIT`.
