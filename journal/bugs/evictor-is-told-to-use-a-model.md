# A window with an evictor was told to use a model, which is refused

Status: fixed.

**Found by** a model, reading the oracle.

**Cause.** One refusal served both such a window and a function of the job's own.

**Fix.** A window is told only of `lineage: values-only`. It costs nothing.

**Test.** `ExcusesIT.aWindowWithAnEvictorIsNotSentToAModel_whichWouldBeRefusedToo`.
