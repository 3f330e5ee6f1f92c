# A listed problem upstream let a job through that never ran

Status: fixed.

Found by a model, testing the gate. The first job of a chain had a listed problem in every trial. The second threw on every record, and its gate exited with 4.

**Cause.** A chain ends at a job that fails, and the verdict is that job's, with the ending `finished`. Nothing said that the rest had not run. An entry could not tell a chain's jobs apart either.

**Fix.** Such a verdict has the cell `undecided/the chain ended before the job NAME ran`, which no list excuses. So has a failure behind a job that was inconclusive. A finding is covered only by an entry for the job at fault.

The first idea was to go by the cell that names the job at fault. That misses a topic which the next job cannot read: the chain ends there too, and no job is named.

**Cost.** A problem upstream blocks the gates downstream in which it strikes, listed or not.

**Tests.** `LogsIT` for the cell, `GateRuleTest` and `KnownOptionTest` for the rest.
