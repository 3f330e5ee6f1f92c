# `assume.sink-guarantee` turned a failure into a pass

Status: fixed in 0.6.0.

**Found by:** a model, trying the suspects of the last release.

**How it showed.** A file sink that drops large totals failed 16 of 16 trials, and passed 16 of 16 with the assumption. The manual says that no assumption hides a finding.

**Cause.** The assumption replaced a sink whether or not it could run.

**Fix.** Whether a sink's files can be read back shows only as it runs, so no rule at submit would do. `TrustedSinks` runs a trial with the real sink first, and with the stand-in only if that is inconclusive.

**Test.** `FileSinkIT.aSinkThatIsTakenOnTrustStillShowsItsMistake`. It takes the place of a test that asserted the hiding. `itIsReplacedIfItCannotRunOrCannotBeJudged` keeps the assumption's use.

**Cost.** With the assumption, `main` runs twice more when the job is loaded, and a trial whose real sink cannot be judged runs twice.
