# With `--known`, a bug in another output hid behind a listed one

Status: fixed.

Found by a model, mending the gate. If duplicates were listed for one output and always struck first, new duplicates in another output exited with 4.

**Cause.** A trial kept the first finding of each kind, and counted all others under it.

**Fix.** `Findings` keeps one for each kind and output. The first of each kind still leads, so stories and causes start where they did.
Naming the output at each of the oracle's call sites would have kept the wording lazy, but a site that forgot to would hide a bug again. Sampling would miss the rare ones.

**Cost.** Each disagreement of a failing trial is worded, not only the first. That was not timed. A list may need an entry for each output that its bug reaches.

**Test.** `FindingsTest`.
