# A generator that was random only for later events got the job blamed

Status: fixed in 0.6.0.

**Found by** a model, trying the suspects of earlier rounds. A generator called `Math.random()` for a few events past offset 300. A right job failed 6 of 6 trials with `wrong-total`.

**Cause.** The source and the oracle each make an event for themselves, and only each partition's first 256 were tested for being the same twice.

**Fix.** A trial that fails with a generator or `logic` makes all its events twice, under a clock that moves. If they differ it is inconclusive, and says that they must not.

**Test.** `HarnessTest.oneThatTurnsToThemLaterIsNotThePipelinesFailure`. It was not run without the fix; the six trials were.

**Limit.** A generator that goes astray very rarely may not do so again in that test. **Cost.** Two more passes over the events of such a failing trial.
