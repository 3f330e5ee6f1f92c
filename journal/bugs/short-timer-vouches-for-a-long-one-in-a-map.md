# A short timer vouches for a long one that clears the same map

Status: fixed in 0.10.0.

**Found by** a model, trying to break the fixes of this release.

**How it showed.** A timer of ten seconds rightly removes one entry of a map, and a timer of an hour wrongly clears a quiet key's whole map. The job passes 16 of 16 trials, with its values called proved.

**Cause.** `Forgetting` knows what timers do by the state alone, so the short timer's removal counts as the test of both.

**Fix.** An operator whose timers touch its state, and whose longest timer is at least twice its shortest, now always gets the execution with quiet keys. That has 2,000 events, in one seed of four. The job fails 4 of 16 trials. A length for each deed would have needed a table of all pending timers.

**Test.** `ForgettingIT.aTotalThatIsForgottenFails_thoughEveryKeyIsBusy`, with `both`.
