# A wrong limit passed behind a top-N of all keys

Status: fixed.

Found by a model, reading the code. With `ROW_NUMBER() OVER (ORDER BY id)`, `n <= 3 AND qty > 77777` gave the same rows with `>=`, and the boundary counted as met.

**Cause.** The query's sketch [followed a rank](boundary-behind-a-top-n-passes.md) only if it was by key, so the aimed events were ones that the query drops.

**Fix.** Each of the N foremost rows has a window of its own in the aiming, so that each can serve another boundary. A script with `>=` for `>` fails 6 trials of 6, and the right one passes.

**Cost.** A row serves one boundary, so a query with more boundaries than N needs several trials.

**Left.** [Other ranks](some-limits-are-not-aimed-at.md).

**Test.** `TopOfAllKeysTest`.
