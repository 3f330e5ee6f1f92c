# An upgrade that adds a shuffle fails under two stages

Status: fixed.

**Found by** a model, testing the oracle. Every uid and state stayed, and the restored window's watermark was called ahead of its inputs.

**Cause.** The oracle knows a chain by its name. Where versions differ in shape, each old chain took the name of the first new one with its role, and all stages but joins have one role. So the window looked up another chain's saved watermark.

**Fix.** Among those with its role, a chain prefers the one with which it shares an operator. It costs nothing.

**Test.** `OtherHabitsIT.anUpgradeThatAddsAShuffleKeepsEachStagesWatermark`.
