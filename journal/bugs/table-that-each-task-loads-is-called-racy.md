# A static table that each task loads anew is called racy

Status: open.

Found by a model, mending [tables that are loaded once](table-loaded-once-is-called-racy.md). If each task's `open` assigns an equal table to a static field, with no test, the job is right and yet inconclusive.
By reading, so is one that loads an array once, or keeps "loaded" in an `AtomicBoolean`. Test the field before you assign it, or assume `harmless-statics`.

**Why it is open.** The same code is wrong if two operators load different tables. Telling them apart needs a deep comparison that runs none of the job's code, and that has not been tried.

**Test.** `StaticIdiomsTest.aTableThatEachTaskAssignsAlikeIsNamed`, which is marked as expected to fail.
