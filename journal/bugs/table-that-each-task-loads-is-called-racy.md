# A static table that each task loads anew is called racy

Status: fixed, as the rule.

Found by a model, mending [tables that are loaded once](table-loaded-once-is-called-racy.md). If each task's `open` assigns an equal table to a static field, with no test, the job is right and yet inconclusive.
By reading, so is one that loads an array once, or keeps "loaded" in an `AtomicBoolean`. Test the field before you assign it, or assume `harmless-statics`.

**Decision.** The same code is wrong if two operators load different tables, so no trial can tell. Under [one rule for static fields](../one-rule-for-statics.md) the run does not call it racy. It says that the field is not final, and prints the line that lifts it.
