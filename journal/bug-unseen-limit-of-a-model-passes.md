# A job that is wrong exactly on a limit passes, if its model hides the limit

Status: open.

**Found by** a model, trying what [the last fix](bug-unaimed-threshold-passes.md#left) had left. Each job had `>=` where its model had `>`, and ran 20 trials of 1,000 events.

| The model compares | The wrong job |
|---|---|
| A field, in its own code | Fails 20 |
| A field, in another package's class | **Passes 20** |
| One running total of all keys | **Passes 20** |

Neither pass lists the comparison as not checked.

**Cause.** Events are aimed only at comparisons in the model's own code. Totals are steered key by key, which presumably is why one over all keys misses its limit.

**Why it is open.** Nobody has tried a fix. The first needs the library's classes to be watched too, and the second a search over all keys in their order of arrival.

**Until then,** write the comparison in the model itself. For a total over all keys, test the limit with a recorded input.

**Test.** `UnseenLimitsTest` shows that the input meets neither limit.
