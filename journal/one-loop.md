# One loop of executions

**Problem.** Six wrappers each executed a seed again, nested in one another. They talked through `progress.failure = null` (seven places), `recording.forget()` (four) and an exception, and twelve
methods of `Engine` served only them. [A false pass](bugs/small-heap-hides-trusted-sink.md) came from that nesting. While moving it we found two more of that kind by reading: a lack of heap while
rows were compared, or in an execution with fine digits, gave way to the next choice of sinks. And a replay whose sums had misled showed the wrong execution.

**What was built.** `Trial` is the loop. `Decision` is a pure function from the `History` of plans and their `Observations` to the next `Plan` or the verdict. `Executor` alone has effects.

The rules read as straight code that looks up what a plan gave. A lookup of a plan that has not run leaves the function with that plan as its answer, and the function is asked again from the top once it has.
Three things then hold in one place each:

| Rule | Where |
|---|---|
| No plan runs twice, and all share a budget of 128 executions | `History.with`, `Decision.next` |
| No rule sees an execution that ended where its machine did | `History.of` |
| A recording sees the first plan, and the verdict's own plan again if that is another | `Trial.run` |

An engine gets `Instructions` when it is made, and answers with `Sightings`. A gap or a target has a typed `Subject`, and only `ScopeCells` spells or parses their stored strings.

## Options, weighed on paper

| Option | Why not |
|---|---|
| A class for each state, with its transitions | The rules nest five deep, so a state is a stack. Each control execution would become a state and a field |
| Continuations | Pure too, and they free what is no longer needed. But in Java the order of the rules disappears into lambdas |
| A comparison's 14 probes as plans in the history | Each holds all its rows and a timetable until the trial ends. So `Comparisons` runs them as part of observing one plan, through the same executor and budget, and only the verdict comes out |
| A typed scope as a field of `Verdict` | `Verdict` is the stored and sent form. It keeps its cells, and decodes them on demand |

## Proof

The frozen corpus had 1,075 verdicts of 566 jobs, from 0.6.0. After this change **none differed in any byte.** `DecisionTest` draws 3,000 worlds of random observations for each of four properties.

Two changes were meant, and show in no verdict of the corpus. Copies of times are judged over the spec's span only, and not again over each longer one. A replay executes the plan that it shows once more, unless that is the first.

**Size.** The loop left `trial/harness` as large as it was, 4,793 lines for 4,795, and took `Engine` from 27 methods to 18. The review had guessed 500 lines fewer: the wrappers were mostly rules, which stay, and the plan and its observations now have types.

**Cost.** The rules are evaluated once for each execution, which is nothing beside one. A comparison can pass the budget by its own 14 runs, since the budget is checked between plans.
