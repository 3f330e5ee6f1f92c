# Formulas past 64 bits

**Problem.** `trunc(cents * 412000000 / 412000000)` ended a trial with "the harness failed: long overflow", though its value and the job's row fit. A price times a quantity times a rate was refused for having over 18 decimals.

| Option | |
|---|---|
| Registers of 128 bits | Every trial pays, and three decimals can pass that too |
| Choose wide code from the fields' ranges | A recording has none |
| **Repeat a run that overflowed on `BigInteger`** | The 64-bit path gains a `try` and one test of a flag |

The flag skips the 64-bit attempt after a wide run, since a formula that is always wide would otherwise throw for each record. An overflow in the branch of an `if` that is not taken no longer matters.

**Cost.** None was seen on the 64-bit path. One formula of about ten steps took 18 to 26 ns a run, against 28 to 32 before, in three alternating runs on a busy machine. Whole trials were not timed.

**Limits.** A field's own value and each total still have 64 bits, since the oracle's tables hold longs. The reason now names the formula and its value.
A comparison or rounding of a value with over 18 decimals is no target, since no register could show that it was met. As a target it would have left every such run inconclusive.

**Test.** `GeneratedFormulasTest` allowed any overflow in a formula with a large number. It now requires the exact value, or that the value itself is too wide.
