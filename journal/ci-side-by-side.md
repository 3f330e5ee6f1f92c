# CI in two parts, side by side

**Problem.** CI took 31 minutes on 32 cores, and never ran the corpus. No test of the packaged product began in the first 8 minutes.

## Where the CPU time went

Each JVM's threads were sampled during a run, on a busy machine. The optimising compiler took 578 of the oracle's tests' 1,120 CPU-s, 200 of the workload's 330, and 183 of the first 326 of `checks/sinks`.
Each test loads its job anew, so what was compiled is soon thrown away.

| The same tests, in one JVM | CPU-s |
|---|---|
| Four end-to-end classes, default flags | 736 |
| The same, with only the quick compiler and the serial collector | 369 |
| `LateRowsIT`, with only the quick compiler | 66 |
| The same, with the optimising compiler at 20 times its thresholds | 73 |

The higher thresholds were chosen for all tests. They cost little more, and keep the long property tests fast.

I had guessed that loading and rewriting classes was the cost, and that turning tests into rows of the corpus would remove it. A profile of `LateRowsIT` has 75% of its samples in the simulator's loop, and 8% in class loading.
Most of these tests already run in one warm JVM, as the corpus does. A row with the same seeds costs the same, and a row with fewer is less strict. So no test was moved yet.

## Starting the product's tests sooner

| Option | Verdict |
|---|---|
| One build, then Maven's test goals alone | Maven 3.9 finds a module's jar only if it was packaged in the same invocation, or installed. Installing needs a second local repository, which a cached release of the same version can shadow. The linter would also stay before every test. Not built |
| Two lifecycles in one tree | They rewrite each other's classes and jars. Not built |
| The linter and unit tests in a copy of the sources | Chosen. It compiles twice, once without the linter, and the product's tests wait only for that build |

The product's tests run under `nice`, since the cluster's tests in the other part have time limits.

## The result

One run in a fresh clone, on 32 cores with a warm Maven cache, took **28 min 12 s**, with the corpus. The aim of 16 is missed. Two single tests ran beside it for about four minutes.

It used 36,200 CPU-s, which is 19 minutes of 32 cores, so no order of the tests can reach the aim.

| Where | CPU-s |
|---|---|
| Runners that the end-to-end tests start through the command line | 8,900 |
| The end-to-end tests' own JVMs | 7,900 |
| The corpus | 2,600 |
| Clients, coordinators and agents of the end-to-end tests | 2,300 |

The product's tests ended after 24 minutes, and so did the chain of linted modules and their unit tests. The corpus then took 4 more, on 8 of the cores.
Next: start the corpus beside the others, give the simulation's tests several forks, and make the tests of the command line run fewer trials on cold runners.

## The JVMs that the tests start

| Change | Why |
|---|---|
| Runners have only the quick compiler, through `TIDEMARK_RUNNER_OPTS` | `bugs` with 100 small trials of one bug and its control took 90 CPU-s by default, 74 at 20 times the thresholds, and 56 so. The three ran side by side on a busy machine |
| Commands see four cores | On 32, each local run started up to twelve runners before it had read its spec |
| The start-up cache is made before the tests | Hundreds of commands started without it |
| The replay matrix has one JVM with the quick compiler and one with the patient one | They are no less unlike. It also started a JVM for each cell only to print its flags |
| The generated jobs and the planted causes are split over forks | They took 1,119 and 882 s in one fork each, which is longer than the aim for all of CI |

With these, the product's tests end after 16 minutes, where they took 24. But the whole still takes 27, since it now waits for the other part, on a machine that is mostly idle.
That part is a chain: a module's tests start only once those that it needs have passed. The simulation comes last and takes 9 minutes in one fork, of which `PlantedMistakesTest` is 5. The corpus then takes 4 on 8 cores.
Next: give the simulation forks, and run the corpus as soon as the product is packaged.

One run of the units failed, and nobody could tell why, since only the end of the output was kept. The same commit then passed. So the script now repeats the failures at its end.
A nearly full disk may have been the cause: it later failed three tests in another run. A run needs about 7 GB.

## Breaking the chain

| Change | Why |
|---|---|
| The corpus is a third part, with a copy of its own | It needs only a build, and had waited for every unit test |
| The simulation's planted mistakes are an `*IT` | They now start with the product's tests, and leave the quick tier five minutes shorter |
| The tests of `query`, `workload` and `determinism` have several forks | On a busy machine `workload` took 7 minutes and `query` 14, in one fork each, and the oracle's tests waited for both |

A Maven extension that starts a module once those before it are packaged would remove the chain altogether. The one that I tried could not be fetched, so it was not tested.
None of this lessens the CPU time, which the real source's tests and the search for a faulty line have raised.
