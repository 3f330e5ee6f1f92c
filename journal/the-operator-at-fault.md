# Naming the operator at fault

**Problem.** `explain` named the cause of 2 in 12 mistakes from public reports. It compared operators only between a run with faults and one without, so a mistake in logic had no place.
A query or a formula says what the last rows must be, and nothing of what lies between.

| Option | Result |
|---|---|
| Compare the script's clauses with the query's | Not built. It works only if the query is a copy of the script |
| Try each of the script's mutants on the smallest case, and name one that passes | Not built. It is causal, but finds only mistakes of one token, and plans the script some 30 times |
| **Follow the wrong value through the smallest case** | Works for any contract, and costs no further trial |

In the smallest case every event is needed, so whatever an operator does with one bears on the finding. SQL rows are read by their types, and an operator's retractions are
netted out, or the order of arrival would make the first aggregate differ under any fault.

## What the first rule got wrong

It blamed the first operator that emits the wrong value. On 14 mistakes that a model planted in three jobs, it named the right one for 7, a pair with the right one for 2, none for 2, and a wrong one for 3:

| Mistake | Blamed | Why | Now |
|---|---|---|---|
| `MAX` for `SUM` | The `Calc` before it | That made the value, rightly | A case that needs several records of an operator with no choice points at the one that combines them |
| `LEFT JOIN` for `JOIN` | The aggregate | It counted an extra row | A join or a filter before an aggregate is a suspect too |
| A decoder's wrong unit | The window | Sources were never suspects | A source that makes a number which no event has is one |

So several operators are often named together. That is less useful than one, but a wrong name sends a person to the wrong code.

**Time.** Shrinking takes all of it. For a script, about 70% of stack samples were in Flink's planner, since each execution planned anew. A wrong sort order in a top-N did not shrink within ten minutes on a loaded machine, and so got no operator.

A model that tested it with mistakes of its own found two more wrong names. A cast to `int` gave a number of ten digits, which was taken for a time and not followed.
A `HAVING` was blamed for dropping a row that a `COUNT` before it had got wrong. An operator that computes for the one that drops is now named with it.

## More wrong marks, mended in 0.9.0

| Planted bug of `flink-risk` | Marked | Why | Now |
|---|---|---|---|
| `no-alignment` | The guard | Its output is the first that the faults change. The records were doubled in the channel before it | A cause that lies in a setting, in barriers or in watermarks marks nothing, since the operators' logs hold only records |
| `shared-transactional-prefix` | One sink of three, and the join in its task | It is the one that throws | The same |
| `lateness-off-by-one` | The window and the join, for a "wrong value" that was right | The finding expects "no more rows", and those words were taken for the right row's values | Only the values of a row are followed, and only for findings about values |
| `side-output-unguarded`, found while checking these | The window | The fault rightly changed which event was late. The mistake is in the sink | A cause that lies in a sink marks only a sink |

This removes wrong marks, and adds no right one.
