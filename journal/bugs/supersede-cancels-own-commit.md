# One size of a commit cancelled its other size

Status: fixed.

Found by a model, testing the gate. `abc@pr` superseded `abc@full`.

**Cause.** Superseding compared whole labels.

**Fix.** From cluster version 0.8, it compares what stands before the last `@`.

**Cost.** Labels such as `job@1.0` and `job@1.1` count as sizes of one commit.

**Test.** `GateHistoriesTest`.
