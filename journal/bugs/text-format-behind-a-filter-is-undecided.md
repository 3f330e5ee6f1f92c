# A right script's verdict hung on its recording's first record

Status: fixed.

**Found by** a model, testing [the control with a record's numbers](common-threshold-passes-behind-a-log.md). The script parsed a text behind `WHERE cents > 200`. It was inconclusive if the first record had 100, and passed with 900.

**Cause.** The control gave every event the first record's numbers. The filter dropped them all, so no generated text broke the job, and the numbers got the blame.

**Fix.** There are up to eight controls: the first record, and those with the greatest and the least of each amount. The numbers are to blame only if none fails.
Ignoring a control with no rows was dropped. It misses a `CASE`, and would excuse a wrong job that only writes alerts.

**Cost.** Up to seven more small trials a seed, for a job that fails on generated events. A filter that all eight records miss still leaves such a right job undecided, until its spec gives the text's pattern.

**Test.** `SqlInputsIT.aTextsFormatMayBeReliedOnBehindAFilterThatDropsTheFirstRecord`.
