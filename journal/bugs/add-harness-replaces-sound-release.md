# A folder with stray jars replaced a sound kept release

Status: fixed in 0.6.0.

Found by a model, testing the operator's tools. It was made by [the fix for a partial copy](partial-release-kept-for-good.md), which took any superset for the more complete release. Saved seeds then no longer replayed, and the clean release could not win again.

**Fix.** `add-harness` holds the folder to [its list of jars](unpacked-over-old-release-fails-right-job.md), or for 0.4.0 and 0.5.0 to their exact number. For those two the leader counts as well:
a copy with stray jars replaces nothing, and is replaced by one without.

**Test.** `KeptReleaseTest.strayJarsReplaceNoReleaseAndAreReplacedByIt`, on stand-ins.

**Cost.** None.
