# A run of under seven trials can pass with no rescale or outage

Status: open.

Found by a model, [giving rescales their turn](bug-short-run-has-no-rescale.md). A job that only such a fault breaks passes those few trials. The result lists the fault as not checked.

**Cause.** Each four seeds from a multiple of four have both faults. A verdict depends on its seed alone, and not on how many others the run has.

**Why it is open.** Neither cure has been tried. Owing both would make most runs of one to three trials inconclusive, and every run of a job whose calls meet no outage. Giving each seed both changes every trial, and its cost.

**Until then,** run at least seven trials.

**Test.** `RecoveriesTest.aRunOwesNoRescaleAndNoOutage`.
