# The fault suite held real runs to seeds that 0.9.0 no longer gives them

Status: mended in 0.9.0. It was the suite's fault, and not the product's.

The first runs of 500 faults on this release kept every limit of time, and broke two rules. Both were about the real workers' runs.

| Rule | What happened | The rule now |
|---|---|---|
| Failing machines do not change a real run's outcome | All 30 runs of the right job on three coordinators were inconclusive. Each had 12 passes of 12 and no alarm, and gave one reason: no seed had played the contract's scenes. `tidemark run` adds a seed that does, when it is given a large `--seed`. The suite calls the API itself, and did not | Unchanged. The suite asks for the same 12 seeds, and for the extra one as the command does |
| A run has the seeds that were asked for | One run had 13 seeds for 12. A failure of its commit waited for a witness when it was submitted, so it [took that seed up](../../docs/workers.md#who-confirms-a-failure). The rule had never allowed for that, and had never met it | A run has exactly the range that was asked for. Any other seed was asked for too, or the record shows a failure of it that was sent before the answer, and had not been saved since |

The coordinator cannot add the scenes' seed itself, because it does not read specs. Having every small trial play the scenes would make each new runner pay for them.

**Test.** `CheckerTest.aRunHasAnotherSeedOnlyIfThatWasAskedForOrItsFailureWaited`, and `FaultSuiteIT`.
