# One verdict of a newer kind stopped all saving in mid-upgrade

Status: fixed in 0.6.0.

Found by a model, testing the operator's tools.

**How it showed.** While one coordinator ran 0.4.0, a `not-restarted` failure left every worker that met it saving nothing, for any pipeline.

**Cause.** The leader put off the whole report, and the worker put that result into every report.

**Fix.** `VerdictWords` derives what a verdict needs from its own types: each field, constant and group of cells that 0.5.0 lacks. Heartbeats say what is
agreed. A worker lays a result aside that needs more, and names the word in a problem. The leader pauses that commit's runs, says why in `waitingFor`, and
resumes them at the agreement. It does the same for an older worker that sends such a result.

**Test.** `ReportFormatTest`, `MidUpgradeTest`, `VersionFenceTest`, and the find's script.

**What lost.** Keeping the result in the worker's list of held trials fills its slots, and leaving it out has it leased again at once. So the leader must be
told, and an older one understands only a refusal.

**Cost.** A leader older than 0.6.0 ends such a run as refused. It must be submitted again after the upgrade.
