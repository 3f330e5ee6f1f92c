# A listed problem that only another run had met exited with 1

Status: fixed.

Found by a model, testing the gate. Once a long run had met a rare, listed loss, every short gate of that content was red, and no entry helped.

**Cause.** The command took any `reason` of a run for a doubt, also the sentence that points to the other run. It parsed a meaning out of words for people.

**Fix.** The status has the doubt in a field of its own, by [the one rule](../one-rule-for-green.md). It costs nothing.

**Tests.** `GateRuleTest`, `KnownOptionTest`.
