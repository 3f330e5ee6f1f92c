# The last check of 0.8.0

Fixes went on while these ran, so each row names its build. None covers a later commit.

| Check | Build | Result |
|---|---|---|
| The 162 reproducers of this release's bugs | `5cb31c12` | 160 say mended. [One shows](bugs/founders-with-old-settings-start-empty.md). That of [the damaged spill](bugs/damaged-spill-fails-right-job.md) finds no file, as an isolated runner is no longer the worker's child. A copy that looks at all descendants says mended on `0dcd3592` |
| An outside record of clients' requests, on 3 and 5 coordinators | `5cb31c12` | Its 37 rules held over 106 faults, 12 of them simulated power cuts of all, with 107,050 requests and 40,378 verdicts. Only 542 were of real trials. It found [one hang](bugs/power-cut-after-add-waits-for-removed-member.md). On its overloaded cores saving stopped for up to 39.7 s, which was not traced |
| An upgrade from 0.7.0, changes of members, rotations, backups and restores, under that load | `5cb31c12` | Held |
| The fault suite's 500 faults on five coordinators, with full disks, on eight cores of its own | `0dcd3592` | Every promise and limit held, with 2,348,988 verdicts of stubs and 614 real ones. The longest waits: 0.1 s for followers, 1.8 s for a lost leader, 3.9 s for a sick one, 6.1 s once a majority was back |
| Three short runs of that suite, on three busy cores | Before `f2685f66` | No rule of safety broke. Saving resumed late: up to 4.1 s for 3, and 33 s for 10. That was not traced |
| `checks/guard-upgrades/run`, from 0.6.0 and 0.7.0, on Flink 1.20 and 2.3 | `e5f70668` | Each of the four restored 20 jobs whole, and two after a refusal's advice |
| The generator, from seed 910000 | `e5f70668` | **60 jobs, of the 1,000 planned.** The right jobs passed all 284 runs. Of the mutants 250 were caught, 5 changed no row, and 6 were barred from passing |
| The corpus, frozen again | `bfad7be6` | None of its 1,154 verdicts changed its outcome. 147 differ in a digest, a finding or what they list |
| The warm fleet of [the costs](what-0.8.0-costs.md) | `5d64d5f7` | There |

## What the last fixes taught

Testers read each batch of late fixes, and every batch had broken something: five regressions in the guard, three in the rules for static fields, two in the gate and four in SQL.
Those in the guard and the statics had one cause. A rule was added to let a right job pass, and it took what it did not recognise for that job.
Twelve were mended or undone. One is [open](bugs/departed-sick-finder-blocks-every-run-of-commit.md), and one is [the price of a fix](bugs/few-trials-miss-a-fault.md).
**No tester has tried those last repairs,** nor the last changes to `init` and to the wait for a removed member.
