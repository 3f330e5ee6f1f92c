# The cure for a newly named backend could not be followed under `--upgrade-from-last-passed`

Status: fixed in 0.6.0.

Suspected by a model, from [the fix for upgrades and backends](upgrade-ignores-backend.md), and then tried on a cluster. A right commit that first names RocksDB is inconclusive, and was told to name the backend in the previous release's
configuration. With the flag that release comes from the cluster, and a spec with `pipeline.previous` is refused. The other line that it offered, `assume.settings`, says that the team deploys from a canonical savepoint, which need not be true.

**What no trial can decide.** The old release runs on its cluster's default. If that is RocksDB the upgrade works, and if it is the heap it fails. The jars and the specs are the same in both.

**Fix.** The reason and the manual give a cure that works, and that still tests the upgrade: gate the build once without the flag, with the deployed jars and their backend in `pipeline.previous`. The next commit then follows that one.

**What lost.** Letting `pipeline.previous` have settings and no jars. That is a second meaning for a section, for one commit in a job's life, and it would go on overriding the real release's backend afterwards.

**Test.** `GateIT.aBackendThatIsNamedForTheFirstTimeHasACureThatStillTestsTheUpgrade` takes those steps. Only its check of the words depends on the fix.
