# An old case passed with a bug that was too rare for the search near it

Status: open.

Suspected by a model, from the limit of [the first fix](bug-old-case-passes-with-its-bug.md), and then tried. It narrowed `gap-loss` to transactions that hold the amount of the case's own trade. The case failed on 0.5.0,
and passed on this release after its 64 trials. Six cases of a job that loses late payments of one amount all still failed by themselves.

**Cause.** On 0.5.0 that trade met the end of time as its watermark, and so was late. This release has no such history for those two events. The trade is on time, the late output has no row, and the sink has nothing to lose.
The trials with more events have other amounts.

**What lost.** More trials, or the same faults at other paces. No pace makes that trade late, and for any number of trials there is a narrower bug.

**Mended in part.** The case's own trial shows that it has stopped asking its question. If its finding is a lost or repeated row of an output that now gets no row at all, and no trial near it fails, it is refused. The reason names the cure: replay it with
the release that made it, and then delete it or shrink anew. Both of the 46 cases that had passed with their bugs are about such a row.

**What no trial can decide.** Where the row is still written, the case runs with its events, values and faults, and only the timing is this release's. A case holds no trace, and the timing follows from the harness's code. So take the mended job,
and one that goes wrong only at the very instant that the old harness gave: they are alike in every trial that this release can derive from the case. Every such pass therefore lists "the case's own timing" as not checked, and names the release that has it.

**What is left.** The false pass is gone, but such a case now gets no verdict, even for a mended job. The model that checked the test pointed out that a trial could decide: one in which the case's own trade comes late. That has not been tried.

**Test.** `OldCaseIT`, where the right job had exit 0 for that case before the refusal, which is marked as expected to fail. The narrowed job was run by hand, before and after.

**Cost.** Such a case is refused for a mended job too: its trials are the narrowed job's, to the last digest.
