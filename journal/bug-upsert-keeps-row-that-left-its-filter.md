# An upsert may keep a row that has left its filter

Status: open.

**Found by** a model, testing the core.

**Kind:** false pass, and a false fail of the cure

**Promise:** upsert needs each key's last row right, an allowed late event refires the whole total.

**Job:** keeps a compacted topic of limit breaches: minutes whose net exceeds 1000. An allowed late refund takes a net from 3000 to -500. "stale" just filters, so the
topic says 3000 for good. "deletes" writes a tombstone then, and only then.

**Expected:** "stale" does not pass: its last row is not the window's total, and the final total has no row. "deletes" passes.

**Happens:** the reverse, under window and under stages. "stale": PASS, "proved out: values, loss, order, lateness", and nothing is listed. "deletes": malformed-output,
"A tombstone deletes a row, and a window never does", in every trial. That also shows that every one of these seeds has the case.

**Cause:** a firing that the filter leaves out is only marked as not owed (checks/ResultCheck and LastTotals; graph/UpsertRecords.offered with Need.FILTERED), so the last
firing that passed it stays the key's expected last row. Tombstones are allowed for merged sessions alone.

**Control:** with no refunds no total leaves the filter, and "deletes" passes.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run core/upsert-keeps-row-that-left-its-filter` shows it on the packaged product.
