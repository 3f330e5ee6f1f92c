# A query's conditions are drawn for, and then observed

**The problem.** Runs said "proved values" though [a join never matched](bugs/join-never-finds-partner.md), [no lookup hit](bugs/lookup-ids-never-asked-for.md),
[a limit cut no row](bugs/top-n-limit-never-reached.md) or [a branch was never taken](bugs/text-function-test-unlisted.md). The sketch of a query took whatever it could not spell for fine.

**Observing.** For each join, test of a text and limit, `Witnesses` makes a small query that has a row exactly if the condition was met: a semi-join, a filter each way, the rank after the last.
The oracle's own engine runs it on the true events, and stops at the first row. One that no trial meets keeps the run from passing, and names the cure.

| Option | Why not |
|---|---|
| Counters in the engine's steps | They cost no second pass. But filters are merged and pushed down, so a count has no name, and a top-N never makes the rank after its last |
| Reasoning about the fields' values | `ValueTests` did that for `LIKE` alone, and missed every other function. That part is deleted |
| **A witness for each condition** | Chosen. It needs nothing of the engine, and goes by what was seen |

**Drawing.** `QueryNeeds` follows each column back to its input's field.

- A field that nobody described borrows the values of the one that it is joined with. An eighth of its values stay, so some rows have no partner.
- For a test of a text, `TextSamples` guesses some dozens of texts from its constants, and the engine says which pass. A few of each kind become values of the field, or of its hot keys. Inverting each function would have covered only those that we thought of.
- Events that lie nearest to a join's bounds are made partners.
- In half of the seeds each joined input lacks one key. Without that, `JOIN` passed for `LEFT JOIN` among 20 keys, which a test of the siblings showed.

Joins of `stages` get the same, but for the texts. All of it hangs on the edges `met-conditions` and `unmatched-keys`, so [saved cases keep their events](rough-inputs.md).

**What failed.** The wanted texts first went to the hottest keys. Every event that was aimed at `k LIKE '%17' OR qty > 77777` then passed the first test, and `>=` went unseen. The eight hottest now stay ordinary.

**Cost.** Each witness reads its part of the query again, which was not timed. A right job is inconclusive if its limit cuts nothing, as a deduplication with no repeats does, or if no guess passes its test, as with `REVERSE`.
A test that a stated pattern rules out is only listed, since the spec says that production has no such text.
