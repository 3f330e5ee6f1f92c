# A leader of 0.4.0 passed a run that tested too little

Status: gone in 0.7.0, beside which 0.4.0 [no longer runs](../cluster-version.md).

Found by a model, testing the operator's tools.

**How it showed.** New workers reported passes whose pinned fault never struck. The old leader, which knows no scope, answered `pass`.

**Cause.** The shortfall is derived on reading, and only the new Java client made up for an old leader.

**Mended in part.** While every pass of a commit so far has missed the same thing, its passes need the word `typed-results-1`, and
[wait for it](newer-verdict-stalls-all-workers.md) like a newer kind. Once some pass has met it, they all go (`CommonGaps`).

**Test.** `ReportFormatTest`, `MidUpgradeTest`, and the find's script. `rolling-upgrade` now also asks the old leader's own API, and takes a refusal.

**What failed.** I first held back every pass with a gap. `rolling-upgrade` then had a right commit of 200 trials refused, for one seed that had missed a
case by chance.

**Left.** A later run of only such a seed reuses its pass, and a leader of 0.4.0 says `pass` where a newer one says inconclusive. That commit has passed
the missed case on another seed. No worker can prevent this and still let the first run pass, since the old leader counts each saved pass for every run.

**Mended later.** This release's client now holds each pass in a list from such a leader to the run's whole status. So `cluster status` and `--upgrade-from-last-passed` are right, as `run` and `status` were
(`RunStatusTest`). That costs a call for each listed pass, under a leader of 0.4.0 only. The raw API, the old dashboard and older commands still say `pass`.

**Why no fix is whole.** In 0.4.0, `Run.outcome` says `pass` if the run is complete and each of its seeds has a saved pass, with no alarm and no unverified recheck. Saved verdicts belong to the commit. Take a right commit whose seed 0 misses a case
by chance, and whose seed 1 meets it.

1. The run of seeds 0 and 1 must pass, so a pass of seed 0 must be saved, with no alarm.
2. A submit of seed 0 alone, with no rechecks, is then complete within its own log entry. No worker is asked, so none can refuse.
3. That submit can come through the HTTP API, and be read there. So no newer client can refuse or correct it either.

Only step 1 can be denied, which is what failed above: it refuses right commits, and the manual promises any order of upgrade. Workers of 0.5.0 hold nothing back, so those two releases show the bug with no code of this one running.

**Cost.** While 0.4.0 is left, a right commit waits, or is refused under an older leader, if the first trials on every worker all miss one case. In the
reference example 4 seeds of 100 missed one at 3,000 events. Upgrading the coordinators first avoids all of this.
