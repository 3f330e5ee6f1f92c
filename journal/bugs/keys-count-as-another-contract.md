# Another number of keys counted as another contract

Status: fixed in 0.6.0.

Found by a model, testing the clients. After a quick gate with `--set workload.keys`, the next commit's upgrade was skipped.

**Cause.** The number of keys is stored as the range of the key's field, inside the contract.

**Fix.** The comparison leaves out how many numbered strings a field has. Ranges of numbers still count, since an old jar need not survive wider ones.

**Test.** `PlainMeaningTest`.

**Cost and limits.** None.
