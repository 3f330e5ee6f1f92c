# An old case passed with a bug that was too rare for the search near it

Status: fixed in 0.6.0.

Suspected by a model, from the limit of [the first fix](old-case-passes-with-its-bug.md), and then tried. It narrowed `gap-loss` to transactions that hold the amount of the case's own trade. The case failed on 0.5.0,
and passed on this release after its 64 trials. Six cases of a job that loses late payments of one amount all still failed by themselves.

**Cause.** On 0.5.0 that trade met the end of time as its watermark, and so was late. This release has no such history for those two events. The trade is on time, the late output has no row, and the sink has nothing to lose.
The trials with more events have other amounts.

**What lost.** More trials, or the same faults at other paces. No pace makes that trade late, and for any number of trials there is a narrower bug.

A refusal lost too. For a while such a case was refused if its output now got no row. That ended the false pass, but gave a mended job no verdict either, and the model that checked the test would not accept it: a trial in which the case's own trade comes late can decide.

Making that very event late was weighed next. It takes later events in every partition, or a new key in the spec that holds an event back, and would serve only the late route.

**Fix.** If the lost or repeated row is of an output that now gets none, 32 more trials run. They have the case's whole workload, but every event has the key, the version, the numbers and the strings of the case's event (`Lookalikes`).
Times and ids stay their own, so some are late, and the search aims its faults at them. The case passes only if one of those trials passed with rows in that output. Otherwise it is still refused, as it can be if the spec's own generator sets those fields.

**What no trial can decide.** Where the row is still written, the case runs with its events, values and faults, and only the timing is this release's. A case holds no trace, and the timing follows from the harness's code. So take the mended job,
and one that goes wrong only at the very instant that the old harness gave: they are alike in every trial that this release can derive from the case. Every such pass therefore lists "the case's own timing" as not checked, and names the release that has it.

The same holds for a bug that strikes only at the event's own time or id.

**Test.** `OldCaseIT` has the narrowed job, which loses only that account's trade of that amount. It fails, and the right job passes. Before the fix both were refused.

**Cost.** 32 small trials more, for such a case alone.
