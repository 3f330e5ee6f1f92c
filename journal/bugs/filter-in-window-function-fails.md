# A filter inside the window's function fails

Status: fixed.

**Found by** a model, testing the oracle. Each row had the right values, "from 4 events" where 3 were expected. Dropping resends there failed alike.

**Cause.** A row's lineage is that of all that the window holds, and the oracle's pane has only what counts.

**Fix.** `Passengers` keeps the events that reach the window though the contract leaves them out. A row's lineage may also hold those that had come by then, in their order. A job that counts them still has wrong values, [unless a field is ignored](forgotten-dedup-passes.md).

**Dropped.** Judging such a trial again by its values alone costs an execution, and no longer sees two lost events that cancel.

**Cost.** Those events stay on the heap until their window is forgotten, and with sessions until the end.

**Test.** `OtherHabitsIT.aWindowsFunctionMayFilter`.
