# A frozen corpus of verdicts

**Problem.** The harness's loop of executions and the oracle's rules for outputs were both to be rewritten. The only record of what they did was `GoldenDigestsIT`:
four passing trials, all under `window`. The end-to-end tests say more, but they take hours on a laptop, and most assert only "some seed fails with this kind".

**Decision.** `checks/corpus` keeps 1,152 verdicts of 617 jobs, frozen from release 0.6.0. [The contributors' page](../docs/contributing.md#the-corpus-of-verdicts) has the commands.

| Contract | Jobs | Pass | Fail | Inconclusive |
|---|---|---|---|---|
| `window` | 282 | 282 | 262 | 25 |
| `stages` | 90 | 76 | 82 | 2 |
| `model` | 63 | 59 | 47 | 0 |
| `compare` | 94 | 114 | 39 | 20 |
| `query` | 88 | 77 | 60 | 7 |

They have 15 of the 16 kinds of finding. No job of the repository ends in a `deadlock`.

## Where the jobs come from

| Option | Verdict |
|---|---|
| Write them by hand | Too slow, and it would miss the corners that earlier bugs were found in |
| Record inside the end-to-end tests on every run | The corpus would cost what those tests cost, could not run on another build, and would change with every test |
| Record once what those tests run, and keep a choice as data | Chosen |

A throwaway patch to `SpecFile.load` and `Harness.run` logged each spec, override, seed and verdict of 54 test classes, which took 31 minutes in all.
Of a class's jobs, one was kept for each combination of contract, outcomes, findings and coverage. All were kept in the classes that are about repeated executions, upserts and zombies.
Each job has one seed for each way in which it ended, and at least two if they are quick. The frozen outcomes were then checked against the recorded ones.

Each planted bug ran on 5 to 40 seeds at 2,000 to 6,000 events, and keeps seeds that fail and, if there is one, a seed that passes. Three needed a longer search:
`no-guard` in `flink-desks`, `quiet-offset-forgotten` (1 of 149 seeds at 20,000 events) and `hash-as-key` (1 of 40 at 300,000). `partial-end-commit` cannot change its pipeline's output, so it has only passes.

The generator's jobs are frozen as specs, since a seed gives another job once the grammar grows. Only those that 0.6.0 judged rightly were kept: 48 of 59.

Left out are jobs that a test compiles from a string, those with a Protobuf descriptor, trials that exhaust the heap, and `BindingsIT`'s jobs.

## How they run

| Option | Cost |
|---|---|
| `tidemark run` for each job | Not measured. It starts a coordinator, a worker and a JVM for each job, and cannot take a list of seeds |
| A few JVMs on the build's own `lib`, which take jobs from one queue | 11 to 13 CPU-minutes: 98 s with seven JVMs, 110 s with six, on a busy machine |

The JVMs have a runner's flags for determinism, and only the first compiler. They use three calls (`SpecFile.load`, `Harness.open`, `run`), and give verdicts as JSON,
so one command can run two releases.

**A wrong guess: that the order of jobs would not matter.** Two runs of 0.6.0 agreed in every byte of 1,077 verdicts, and differed in three. Once a JVM has run a `query` contract,
a right job that calls `DriverManager.getConnection` without `Class.forName` fails as a `crash-loop`, with "No suitable driver". Alone it passes. That is mended. The three jobs, which are `FineTimesIT`'s with a table, were frozen in a JVM of their own,
and `--against` release 0.6.0 can still show them as turned.

## What counts as a change

A seed's outcome, ending, kinds of finding and five answers fail the comparison. Digests, what is not checked, and a checksum of the whole verdict are only reported:
a refactoring should keep them, and a new check may rightly change them.

Once the inputs change, a seed is another trial, and a rare bug's frozen seed passes by chance. So `--against` runs both builds, and `--by-job` asks only that a job keeps its
worst outcome, one of its kinds of finding, and half of its failures. On few seeds that is a noisy test: use it to choose jobs, and run those on more seeds.

For the same reason CI does not compare with the frozen file. A slice that no change of input could turn would have only the bugs that every seed finds, which the end-to-end tests
already have. CI checks that each job is frozen, and that the command notices an edited verdict.

## Against 0.7.0

The corpus was run after the loop of executions, the ledger, the real PostgreSQL and the aiming at values had all landed. Three jobs that hold their rows had been [turned on purpose](one-deadline.md), and one JDBC job had gone from
inconclusive to a true failure. Of the other verdicts, five were judged otherwise, and 292 of the 1,152 had other digests.

| Job | Frozen seeds | Seeds 0 to 39, failures on 0.6.0 and on 0.7.0 |
|---|---|---|
| `flink-risk` with `gap-loss` | One no longer fails | 23 and 22 |
| A generated SQL job that drops every fifth update | Its one seed no longer fails | 25 and 24 |
| `flink-risk` with `commit-on-snapshot` or `gap-duplicate`, and the Kafka test's `gap-loss` | One more fails in each | Not run |

All five have other digests: aiming changes a few events, so the seed is another trial. The corpus was then frozen again.

[Drawn spans](seeds-draw-spans.md) turned seed 0 of four jobs with a long timer into a pass, since it no longer runs twice. Their seed 1 has the old outcome. Seven jobs whose state lives 30 days now name that length.
