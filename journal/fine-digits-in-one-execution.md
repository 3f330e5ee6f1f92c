# Digits below a millisecond, in one execution

**Problem.** A job that copies a `timestamp-micros` [ran every seed twice](bugs/dropped-microseconds-pass.md): once for its contract, and once with such digits. A right job may compute with the digits, so the contract could not simply be given them.

**Decision.** Three seeds in eight draw the digits. The readers of rows give the contract whole milliseconds, and `TimeCopies` holds the copies to the rest, in the same execution.
Only if the contract objects is the seed executed again without digits, and that execution then answers for all but the copies. A run must have had such a seed.

| Option | Why not |
|---|---|
| Keep times in microseconds everywhere | A right job's `isAfter`, or its text in JSON, would differ from a contract in milliseconds. And an event's digits depend on its producer's version, which no value carries |
| Digits in every seed | No time would lie exactly on a boundary, so `>` for `>=` could pass |
| Digits in the rehearsal alone | It has no faults, so a state serializer that cuts them would pass |
| Digits in the seeds with a long span | Each control of a failure would run twice |

**What did not go.** We meant to delete `oracle/fine`. Only its judge went: which copy owes how many digits is still its own rule, for the reason in the table's first row.

**Cost.** A failing seed that drew digits takes one execution more than before. So does a case, which cannot know what its seed drew when it was made. A right job that does compute with digits takes 1.4 executions a seed by count, and took 2.
