# A right build inherits the failure of one whose stamp was read

Status: fixed.

Found by a model, testing the fixes to the cluster. A debug build failed at `--size nightly` because of what it read in `git.properties`. The right build of that revision then failed at `--size pr`, and under every new label.

**Cause.** [Joining rebuilds](rebuild-hides-failure-at-other-size.md) only searched the jars for readers of a stamp. This job had the file's name from an option.

**Fix.** `Kin` keeps, with each join, the entries in which the builds differ. Whenever an outcome is asked for, another build's failure counts only if that build's trials opened none of them. A rebuild that differs in a file which a failed relative has opened is refused, since the first build's pass would hide that failure.

**Option that lost.** Deciding once, at the submit. Two builds that arrive before the first trial were then joined for good.

**Cost.** Such builds share no failure, even one that the stamp did not cause, but [within one revision the other is inconclusive](rebuild-that-logs-its-version-passes-at-other-size.md). The cells of all the failed commit's trials decide, since a job may read its stamp once and keep it.

**Test.** The last three cases of `JarIntakeTest`, and `BuildStampIT`.
