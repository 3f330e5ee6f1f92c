# A contract with formulas was barred as one that proves nothing

Status: fixed.

Found by a model, testing right jobs. It had an unknown filter, a formula and an at-least-once output that listed no fields. A wrong fee failed under it, and yet the right job was inconclusive.

**Cause.** Implied fields never counted as proved values. That was only an understatement until a contract that proves nothing came to bar a pass.

**Fix.** They count if a stage before the output has a formula or a model. A row may not leave those out, and a formula that nothing compares is owed anyway. Copies alone still do not count, since a row may lack them all.

**Test.** `ProofsTest`.
