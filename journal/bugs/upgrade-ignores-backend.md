# An upgrade was held to the heap's rules, whatever backend the job named

Status: fixed in 0.6.0.

Found by a model, testing the connectors. With RocksDB, a new field in the key of a `MapState` passed, and so did a change from the heap to RocksDB. On a MiniCluster both jobs restarted without end.

**Cause.** Every version runs on a heap, and only the copying of values was imitated.

**Fix.** A seed that keeps bytes refuses to migrate a map's keys. A snapshot records the backend of its version, and keyed state from the heap does not restore on RocksDB or ForSt, nor the other way. So such an upgrade fails, as it does on Flink from a checkpoint or a native savepoint.
A team that deploys it from a canonical savepoint lists `state.backend.type` in `assume.settings`. Versions then change only by a savepoint, and the state crosses.

**What failed first.** The first fix made every change of backend inconclusive, since a trial cannot know how the team upgrades. But the manual says how trials upgrade, and by that Flink's answer is plain.

**What no trial can decide.** If only one version names a backend, the other runs on the cluster's default, which the spec does not give. That is the usual form of this change, and it passed. It is inconclusive now, and asks for the name.
So is a change between RocksDB and ForSt, for which we have no real run. ForSt against the heap was not run either: it follows from their kinds of state handle.

**Tests.** `UpgradeRulesIT`: `aMapsKeysMigrateOnTheHeapAndNotOnRocksDb`, `onlyACanonicalSavepointRestoresIntoAnotherBackend` and `aBackendThatOnlyOneVersionNamesIsAskedFor`. They fail without the fix.
`UpgradeFidelityIT` makes both changes with both kinds of savepoint, on a MiniCluster and in trials.

**Cost.** The commit that first names a backend is inconclusive against a previous release that names none, until that one names it too or the line is assumed.
