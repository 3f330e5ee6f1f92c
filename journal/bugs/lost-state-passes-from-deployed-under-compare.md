# Under compare, an upgrade that lost its state could pass

Status: fixed.

**Found by** a model, trying upgrades from a deployed release. A trial saw a payment twice, and passed.

**Cause.** Every undecided comparison was taken to mean that the two releases differ in their logic, so the new one was judged alone. But a comparison is also undecided if its difference does not recur at other timings.

**Fix.** That reason is reached only after both releases have given the same rows without faults. Such a trial now stays inconclusive, as it does under `pipeline.previous`.

**Test.** `SuccessionTest`, which fails without the fix. It is given the comparison's verdict, since a real difference that comes only once would need luck. The report's script was run on a cluster.
