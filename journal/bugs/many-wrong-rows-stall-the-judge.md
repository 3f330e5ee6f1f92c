# A trial with many wrong rows took minutes to judge

Status: fixed.

Found by a model, rerunning another bug's script. Eight trials of a script with a wrong formula had not ended after eight minutes. A thread dump showed `Difference.counterpartOf`.

**Cause.** Since a finding is kept for each output, the evidence of every disagreement is built, to learn its output. For a wrong row that searches up to 20,000 missing ones.

**Fix.** `RowFindings` builds an output's evidence once for each kind.

**Test.** `DifferenceTest`.
