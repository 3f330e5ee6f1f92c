# A window that fired at every event was `lost`

Status: fixed in 0.6.0.

**Found by** a model, using the product as a newcomer would. `CountTrigger.of(1)` failed 16 of 16 trials, with a sentence that was
false.

**Cause.** A firing before the window's end left the window owing another, though nothing was added later.

**Fix.** A firing settles the window, and only a new record makes it owe again.

**Test.** `TriggersTest`, with `AT_EACH_EVENT`. A trigger that leaves a last event unfired still fails there.

**Cost.** None.
