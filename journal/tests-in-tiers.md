# Tests in two tiers

**Problem.** `./mvnw verify`, the README's command, was estimated at two to three hours on two cores. CI took 22 of its 25 minutes on 32, and was about to grow.

## Which tests are quick

| Rule | Verdict |
|---|---|
| A tag on each slow test | An edit in over a hundred files, and a new slow test is quick until someone tags it |
| Leave the modules under `checks/` out | Their code would go unlinted, and `-pl` would need the profile |
| `*Test` is quick and `*IT` is not, with one short list of exceptions each way in the root `pom.xml` | Chosen. `-Dtest` and `-Dit.test` override both lists |

## CI's longest path

The guess was that the end-to-end tests were nearly all of it. But Maven starts a module only when those that it needs have run their *tests*, so no test of the package begins
until the longer of these two chains has ended. The times are of one run with all linters and unit tests, on a busy machine: 31 CPU-minutes in all.

| Chain | Seconds |
|---|---|
| `protocol` 20, `consensus` 124, `coordinator` 274, `cli` 90, `dist` 10 | 518 |
| `spec` 23, `workload` 50, `oracle` 160, `harness` 24, `explain` 10, `worker` 8, `cli` 90, `dist` 10 | 375 |

| Change, on 32 cores | Estimated gain |
|---|---|
| Four forks for `coordinator` and `oracle`, two for `consensus` | 3 to 4 minutes, while most cores were idle |
| Eight forks for `end-to-end`, from six | A quarter of its time, about 3 minutes |
| Three forks for `bench` and two for `sinks`, from one | Unknown. It keeps them from being the longest |

A machine with under eight cores still has one fork in each module. None of these gains was measured on an idle machine.

The five modules that got their first extra forks passed once with them, on 11 cores under a load of 60. There the classes of `bench` took 1,356 s in all, and those of `sinks` 869 s, so
either may have been as long as the end-to-end tests. The longest were `MachineHazardsIT` (323 s), `ReleasedBugsIT` (282 s) and `IcebergIT` (247 s). Eight forks for `end-to-end` were not tried.

**Not done.** The longest classes cannot go first: Surefire's `balanced` order needs the times of an earlier run, which a fresh clone lacks. Its `alphabetical` order would start all tests of
the command line at once, each with several runners. More forks than eight would do the same, and some of those tests have time-outs.

`--fail-at-end` goes on with the other modules, but skips those that need a failed one. `-Dmaven.test.failure.ignore` would show every failure, but then a script, and not Maven, would have to decide
whether CI passed.
