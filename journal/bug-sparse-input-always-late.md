# A sparse input's events are always late

Status: open.

**Found by** a model, testing SQL scripts.

**Kind:** promise (a right job cannot pass).

**Promises:** docs/contracts.md (under compare or a query "No event is late").

**Expected:** a right script that adds up two topics by the minute, with an idle time-out of 10 s, passes init's draft.

**Happens:** each trial is inconclusive: "events may have been late", and the reason tells the user to check watermarks that are right. The second input gets 2.5% of the
events, which is one each 14.4 s, and each is appended 14.4 s after its own time, though the spec allows 5 s. So the trial itself makes them late. A temporal join on
Debezium's records ends the same way.

**Cause:** Lane appends a batch when it ends, and a batch of one record ends when the next record happens. So the delay of sending is the gap between records.

**Control:** with a share of 25% for that input the same script passes.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run sql/sparse-input-always-late` shows it on the packaged product.
