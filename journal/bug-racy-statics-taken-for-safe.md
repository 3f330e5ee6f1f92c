# Some racy static fields are taken for safe

Status: open.

**Found by** a model, testing the core.

**Kind:** false pass

**Promise:** racy statics are inconclusive until assumed; docs/determinism.md. None of the limits of or applies.

**Jobs:** a static SimpleDateFormat under synchronized (this); one from a synchronized getInstance(); a static cache of one entry with no lock; and a static table that
only subtask 0 loads.

**Expected:** inconclusive, naming the field, as the bare SimpleDateFormat is.

**Happens:** all four PASS, and no field is named.

**Cause:** determinism/FieldUses. locks() takes any MONITORENTER in the method, on any object; allLock() is content that the method which returns the object is
synchronized; testsBeforeItWrites() takes any branch between a read and a write for lazy initialisation, however often the field is assigned, and whoever reads it.

**Controls:** under synchronized (TIME) the job passes; with no lock it is inconclusive.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run core/racy-statics-taken-for-safe` shows it on the packaged product.
