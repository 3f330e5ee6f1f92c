# Rescales were counted that changed nothing

Status: fixed.

**Found by** a model, testing the oracle. Its job kept balances in operator state, and had a maximum parallelism of 24. It passed, with nine rescales in its coverage.

**Cause.** Below 32 key groups no stage could be rescaled, and the fault was counted all the same. The width was also drawn from the widest stage, even one that is never rescaled.

**Fix.** Each stage tells the simulator its maximum, and a rescale is drawn within the least of those, over all versions. If that leaves no other width, the fault counts as a plain restart, and a pinned one has not struck.

A run with no rescale says so. So does one with an operator that has a parallelism of its own. We did not begin to rescale those: the manual's cure for a lookup's watermarks relies on their staying as they are.

**The same mistake elsewhere.** Any fault, even a pause, "proved" duplicates and loss. `Recoveries` now asks for a restart with a record read before it and one after.

**Cost.** Jobs with a small maximum, or a wide operator of their own, get other trials.

**Test.** `RecoveriesTest`.
