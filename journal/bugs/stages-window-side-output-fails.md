# A window's side output fails at the next stage

Status: fixed.

**Found by** a model, testing the oracle. A window's function sent large totals to a side output, and a second window rolled them up, just as the manual describes. Every trial failed with `lineage-mismatch`.

**Cause.** The oracle waited for the window's next step to see whether a main record would follow. The last total of a watermark reached the next stage before that.

**Fix.** The firing's record goes on at its first emission, to whichever output. A main record after it is the same one. It now also has its place in its key's order.

**Test.** `OtherHabitsIT.aWindowMaySendItsTotalToASideOutput`.
