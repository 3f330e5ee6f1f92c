# A case of an older release passed with its bug still there

Status: fixed in 0.6.0.

Suspected by a model, from the manual, and then tried. It shrank a failure of each planted bug with 0.5.0, on both engines, and replayed the cases on the same jars with this release. Of 46 cases, two passed:
`gap-loss` and `gap-duplicate` on Flink.

**Cause.** Only the events were compared between versions. Both cases have two events, and lose or repeat the second in the output for late events. With this release's timing that event is on time, so
the sink's transaction is empty when the kill strikes.

**Fix.** A case of another harness version that passes is followed by up to 64 trials: 16 with its events and other faults, and 48 with its whole workload, at most 5,000 events, under the search.
The first that has the case's kind of finding takes its place, for `replay`, `explain`, `shrink` and JUnit alike.

Refusing every such pass was the other choice. It would turn each mended bug's case red at each upgrade, with no cure but to bring the bug back.

**Test.** `OldCaseIT` has the case of `gap-loss` as 0.5.0 saved it. The case fails on the wrong job. The test fails on the build before the fix.

**Cost and limits.** An old case of a mended bug takes 64 small trials more. Twice as many took a Flink case 273 s on a machine with five times more work than cores. A bug that is rarer than those trials got through, which [has its own page](rare-old-case-passes.md).
Another bug with the same kind of finding fails the case too.
