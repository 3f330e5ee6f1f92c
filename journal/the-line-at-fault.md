# Finding the line at fault

## The problem

A model used 0.8.0 for a week, and planted seven mistakes that change a row. Only the one that threw led to a line. The rules that named an operator followed a value through the smallest case,
and fell back on patterns in the planner's text, such as "a filter or a join decides which rows there are".

## The options

| Option | Result |
|---|---|
| Rank lines by coverage alone | Built, and kept as the fallback. Straight-line code runs in every case, so it ties: for a wrong rounding mode, the five lines shown were the first five of the operator, and none was right |
| Also note which lines hold the wrong value | That put the right line first or second for a lost `negate`, a cast and a stray `Math.round`, which no single change mends |
| Compare each operator with the contract's step | Only a contract of stages has such steps, and the oracle already does it there |
| Mutate the contract until it gives the job's rows | Built, for formulas and queries. It says what is wrong, and not where |
| Build a jar for each of `strength`'s mutants | Not built. Each would load the job anew, which took 3 s for the first traced trial, against 0.05 to 0.2 s for a later one |
| **Change the job in one place, behind switches in one copy of its classes** | A change with which the case and other events pass is a cause, and no correlation. The mended job is also the reference that the first differing operator needs |

Every instruction that could be a slip gets a `tableswitch` over what could stand there, and each constant passes through a hook. Frames come from ASM's analyzer, so no class is loaded to compute them.
The copy has a class loader of its own, and no verdict ever runs it. A model may share code with the job, so a change acts only where the stack shows that the engine called.

For SQL the parser's hook swaps one statement, which works for a script and for text in a jar. Each try is a new plan, so their order matters. It comes from the places where the job's tokens part from the query's and meet them again.

## Wrong guesses

- **"Fewer wrong rows" is no evidence.** A change that made the case pass, and halved the disagreements of a larger trial, was shown first. For a missing `clear()` those were "without the call of `collect`" and its kin. All four that I saw were wrong, so a change now mends or it does not count.
- **A branch of `main` can mend a job.** Negating an option's test chose the job's other implementation, which lacked the mistake. Those branches are no longer changed.
- **The first diff of two right texts is all noise.** Aliases, `window_end` and the time attribute took the first eight places, and the real difference was often not among nine. Without those tokens it was first or second for all ten mistakes that I looked at.
- **No change of an instruction mends a missing statement.** The commonest such statement is a write to state, so each line can now be preceded by one. That mended a lost `clear()` and a lost `update(true)`.
- **Following the wrong value is no safe fallback.** I kept it for searches that find no mend. A model then planted mistakes in jobs of its own, and it named a wrong operator for three: a number that was right where it was made, or was only carried. It is deleted. What is left only clears operators: a source that makes no number, a guard, a filter that passes the one event, and a sink that writes what it gets.
- **With faults, any change that moves a checkpoint would mend the case.** I did not try it: such a case gets only the ranking, within the operator that the faults change.

## How often it is right

A model that wrote none of this planted 20 mistakes in three jobs of its own, on the first version, with 15 s for the search on an overloaded machine.
It got the right operator for 12, a wrong one for 3, several for 2 and none for 3. The line was among the first three for 13, and the clause for all 6 in SQL.
The changes that followed were made with its misses in view, so they have no unbiased figure. They added `+=`, another variable's field and extreme constants to what is tried,
and a passing case now counts only if it got as far as the failing one.

## Where the time went

All on a machine with three times as many busy threads as cores, with the first compiler alone. So these compare with each other, and are no product's figures.

| Change | Effect |
|---|---|
| The shrinker tries no faults first, then one subtask, and does not widen a race in a small trial without faults; one trial rules out all hazards; queries are compiled once | A SQL mistake went from 68 trials and 105 CPU-seconds without a line, to 37 trials and 23 with one. The first figure includes a cold start. I did not time these apart |
| It tries a workload of 60, 400 and 1,900 events before it cuts | Each trial of a case draws and aims its whole workload, which was a third of the time under a model. Shrinking a lost `clear()` went from 17 s to 6 s |
| The stack is not walked for a generator's or a model's lines | Together with the last row, 19 experiments in 20 s became 119 |

## The job's log

| Option | Why not, or why |
|---|---|
| Enable the levels in a replay | Code behind `isDebugEnabled()` would run only there, and so would each `toString`. Either can change a digest |
| Enable them in all trials | Every trial pays for messages that nobody reads, and saved seeds may change |
| A second execution for the log | A debugger would stop twice at each breakpoint, and the log might be of another history |
| **Levels always read as off, and arguments are read by their fields** | None of the job's code runs that did not run in the trial. The price is that a guarded line is missing, and that a record does not look as its `toString` has it |

Flink's own warnings were shown at first. They were about the trial's missing registry of metrics, and stood under every table.

## A busy fleet, and the last green commit

A busy worker earns a twentieth of its slots' time, and spends it on first seeds, which it then finishes. The scheduler still knows nothing of it. A worker with one slot never does, since its leased trials would wait.

Changed lines are found by the client, from both commits' jars. A worker would have to fetch and parse a second commit, and the dashboard's readers may not see jars. For the same reason a case is served by a route of its own: it holds the spec.

## What is left

- Changed lines are marked after the search, and do not steer it.
- A wrong key in a method reference, a wrong statement for a JDBC sink, and any mistake in two places have no mend.
- SQL in a jar is planned anew for each trial. `desk-pnl`, with its database, did not shrink within five minutes on the loaded machine, and so got no clause.
- The search is bounded by time, so on a slow machine it may rank a line that it would have proved.
