# Two executions inside one trial could differ with no alarm

Status: fixed in 0.6.0.

It was a suspect from reading the code, and a model showed it in a test. The oracle sometimes has a trial executed again, to judge it with hindsight. An earlier fix made the trial inconclusive if the two traces differed, but left three holes:

- The leader asked a second worker, as for any inconclusive result. If that one passed, the pass was saved and the first worker was blamed.
- A failure stayed a failure, with no word of the difference.
- Traces were compared only if both executions read all their input, so not after a crash loop.

**Fix.** Such a trial has an ending of its own, `diverged`. It needs no witness, and the state machine marks the seed's alarm for it, whether it is the first result, a recheck or an inquest's rerun.

**Test.** `SecondExecutionTest` (the leak is planted: the second execution is given another workload), `AlarmWithinATrialTest` and `InquestLabTest.aRerunThatDiffersFromItselfIsReported`. Each fails without its part of the fix. No real job is known that diverges so.

**Cost.** A new word in verdicts. During an upgrade such a result waits until every coordinator knows it.
