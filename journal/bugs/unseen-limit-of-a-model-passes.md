# A job that was wrong exactly on a limit passed, if its model left the limit to a library

Status: fixed.

Found by a model, trying what [the last fix](unaimed-threshold-passes.md#left) had left. The model compared in another package's class, and a job with `>=` for `>` passed 20 trials of 20.

**Cause.** Events were aimed only at comparisons in the model's own code.

**Fix.** A second search aims at each number that the model hands to a library. `ForeignLimits` guesses what it is compared with: the call's other numbers, the constants of the method that is called, and those of the model.

We dropped copying the library as the model is copied. Its types would no longer be those that other libraries take, and its hash tables would become owed boundaries.
We also dropped calling it to find its limit by halving, since a call may have effects.

**Cost.** The first 4,096 events are played to the model once more. A guess is never owed, so a limit that a library reads from a file still goes unseen. So does [one on a total over all keys](limit-on-all-keys-total-passes.md).

**Test.** `UnseenLimitsTest`.
