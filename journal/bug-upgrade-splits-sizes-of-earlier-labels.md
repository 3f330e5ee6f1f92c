# The upgrade splits some sizes of a commit of 0.7.0

Status: open.

Found by a model, testing the fixes to the cluster. Under 0.7.0, `c1@40000` failed and `c1@1000` passed. After the upgrade `/pipelines` shows a pass, and `tidemark deployed --commit c1` is refused, which 0.7.0 accepted. `/pipelines` also hides a failed `c1@nightly` behind a `c1@pr` whose rebuilt jar has another length. 0.7.0 hid these failures too.

**Cause.** [The guess at an earlier release's labels](bug-upgrade-merges-earlier-at-labels.md) takes no number for a size, and no jars of two lengths for one commit.

**Why it is open.** Dropping those rules would merge `risk@1.4.0` and `risk@1.5.0` again. No other fix has been tried. Mark the whole label, `c1@1000`, instead.

**Test.** `RevisionsTest.anEarlierReleasesSizesAreSplitIfTheyAreNumbersOrTheirJarsDifferInLength`, marked as expected to fail.
