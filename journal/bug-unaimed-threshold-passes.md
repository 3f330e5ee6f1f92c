# A job with `>=` for `>` passed where no input was aimed at the threshold

Status: fixed in 0.7.0.

**Found by** a model, while it built [the aiming](aiming-at-values.md).

| The threshold was | The pass |
|---|---|
| Beyond a range that nobody stated: `max(quantity) > 50000`, with `quantity: int` drawn from 0 to 1,000 | Listed it as not checked |
| In a query, behind a `UNION` or in a subquery | Listed it as not checked |
| In a model's Java | Said nothing |

## Ranges that nobody stated

A stored field now says how far it may grow. One from an older release does not, so its saved seeds keep their events.

| Option | |
|---|---|
| Grow a field to the literals beside it in the text | It misses `quantity * price`, a sum, and a threshold that is another field. Not built |
| Let only the aimed events leave the range | A window behind `filter: amount > 10000` would get about six events in a trial. Not built, but for models |
| **Carry the ranges through the steps, and double the open ones until the two sides overlap** | Chosen (`OpenRanges`). Then each field that is not needed shrinks back |

One event in 16 is drawn from the grown range, so a right job's sums stay about as small as its own thresholds. A range goes below 0 only if nothing else reaches the threshold: `cents > 0` brings no negative cents.
A text that a plain `string` is compared with becomes one of its values. Until then `side == 'BUY'` was never true.

## Queries

Subqueries become joins before the sketch is drawn. The branches of a union give their columns the same names and scales. Where a join cannot be drawn, one side goes on alone.

## Patterns and nulls

A model, testing SQL scripts, then found that a job passed without its query's `NOT LIKE 'TEST%'`, `IS NOT NULL` and `COALESCE`. No text matched, and no column of a script was ever null.

- A pattern gives an undescribed field three texts: the shortest that matches, and that with a letter before and after it.
- A script's column is null now and then if the script or a query tests it for null. Nulls in every nullable column were not built: a right job may crash on a null in its sink's key.
- Where the spec's own values rule such a test out, it is listed.

## Models

The first plan was to read the constants in the class files and draw them as values. That meets `amount > LIMIT`, but not `position + quantity > LIMIT`, and state is why a team writes a model.
Nor does a constant say which field it belongs to: every field would have grown to 86,400,000.

So the aiming loads a second copy of the model's classes, in which each comparison of numbers tells how far apart its sides are. It plays a key's first events to that copy, and turns their fields with the root finder that formulas use.
The copy judges nothing. A comparison behind another, as in `open > 50000 && quantity == 77777`, shows only once the first is aimed, and then takes over that event.

`ModelThresholdsTest` has nine kinds: a constant, a product, a double, an unstated range, a negative value, a nested one, a running total, the previous event, and a total in a timer. Chance alone meets at most one. Seeds 0 to 9 met all nine, and seed 10 missed the product.

## Left

- A rounding in a model gets no tie, a text in a model is not drawn, and a comparison in `onEnd` is unseen.
- A query's comparison of what no formula can spell, such as `CHAR_LENGTH(k) * qty`, is listed.
- A model's unmet comparison is listed by its line and not owed, since no range proves that it can be met.

**Tests.** `BoundaryValuesTest`, `QueryBoundariesTest`, `ModelThresholdsTest`.
