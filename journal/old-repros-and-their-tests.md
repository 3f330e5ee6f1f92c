# Old reproducers that no longer run, and their tests

Of the reproducers of mended bugs, 21 no longer ran to a verdict of "mended" on 0.7.0. A model looked for a test of each in the project, by reading.
Two had a part with no test, and now have one, which was seen to fail with its fix taken out.

| Reproducer | Why it stopped | The test that holds it |
|---|---|---|
| `last-passed-is-not-production` | `--upgrade-from-last-passed` became `--upgrade-from-deployed` | `DeployedIT.aPullRequestThatPassedAloneIsNotTakenForProduction` |
| `keys-count-as-another-contract` | The same | That test's label `merged` has other keys, and must fail |
| `upgrade-flag-ignored-on-known-label` | The same | Its label `pull` is refused |
| `last-passed-is-itself` | The same | Its label `main-1-again` claims no upgrade |
| `last-passed-gets-new-environment` | The same | `DeployedIT.theDeployedReleaseRunsInItsOwnEnvironment` |
| `upgrade-case-passes-with-spec` | The same | `DeployedIT.aCaseOfAFailedUpgradeStillFailsUnderASpecThatNamesNoRelease` |
| `last-passed-also-failed` | The same | None is needed. Tidemark no longer picks the release by its verdicts |
| `partial-release-kept-for-good` | Needs an older release beside this one | `KeptReleaseTest.aWholeReleaseReplacesAPartOfItAndNothingElseDoes` and `aCopyThatWasCutShortIsRefused`; `KeptHarnessIT` for the replay |
| `newer-verdict-stalls-all-workers` | The same | `MidUpgradeTest`, and `UpgradeTest.aLaterWorkersVerdictIsPutOffAndNotRefused` |
| `old-leader-passes-untested-run` | The same | `MidUpgradeTest`: no run of a newer harness begins until all members are upgraded. `ScopeIT` has the fault that never struck |
| `upgrade-drops-set-flags` | The same | `MidUpgradeTest` likewise, `UpgradeTest.aReleasedCommandKeepsItsFields`, and `AnyTextTest` for the flags |
| `adding-guard-empties-open-windows` | The product refuses a step | `SideBySideIT.aGuardThatTakesAWindowsStateRefusesTheRestoreAndItsAdviceWorks` |
| `build-stamp` | The same | `BuildStampIT`, `JarIntakeTest` |
| `damaged-state-is-copied` | The same | `DamageTest` for the backup. **New,** for the refill: `SnapshotTest.aDamagedLeaderStopsBeforeItRefillsAFollower` |
| `new-enum-symbol-fails-old-reader` | [Its control was a wrong job](bugs/new-enum-symbol-fails-old-reader.md) | `UnknownSymbolTest`, which runs no Flink job |
| `jdbc-last-commit` | [Its job heals itself](bugs/jdbc-last-commit.md) | `GentleEndIT.aBackfillMustNotSwallowTheFailureOfItsLastCommit` |
| `postgres-stores-other-values` | [It expected a wrong digit](bugs/h2-poses-as-the-database.md) | PostgreSQL's `RowsTest.eachTypeIsReadAsTheOracleExpects` has both values |
| `postgres-week-starts-on-sunday` | It could not set itself up | The same test has the Monday. H2, which read the JVM's locale, is gone |
| `crowd-collapse` | The same | `OverloadTest`, `AttemptsTest`. **New:** `withNoCoreForAHandshakeANewcomerIsTurnedAwayAndThoseInsideAreServed`. These test the mechanism. No test raises a real crowd |
| `backup-name-not-synced` | The same | `BackupCallTest.aBackupsNameIsSyncedAfterItsContent`, which reads the syncs and cuts no power |
| `lookup-cure-still-loses` | The same | `OvertakenRecordsIT.aRescaleOfLookupsInFlightFailsUnlessTheyHaveAParallelismOfTheirOwn`, in trials and not on a real Flink cluster |

## The damaged half of `damaged-state-is-copied`

Nobody had [checked it on 0.7.0](last-check-of-0.7.0.md). Unchanged, the script still ends early: the damaged leader has rightly stopped, so `may-stop` refuses a second member.
Its control, with no damage, passed. A copy refills that leader first, and has a second round with no backup, so that a follower's refill meets the damage.

Each round ran once, on a build on the way to 0.8.0: three real coordinators, 4,400 made-up verdicts, and one bit flipped in the leader's largest table.

| What meets the damage | The leader | Checksum errors | The cluster lists | The backup |
|---|---|---|---|---|
| A backup | Exits with 3, and names the file | Only there | 4,400 | Is written, and restores all 4,400 |
| A blank follower's refill | The same | Only there | 4,400 | None was taken |
