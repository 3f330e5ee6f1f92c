# A job with `>=` for `>` passed where no input was aimed at the threshold

Status: fixed in 0.7.0.

**Found by** a model, while it built [the aiming](../aiming-at-values.md).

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

## A model's roundings, texts and last totals

Three kinds still passed without a word: `HALF_UP` for `HALF_EVEN`, a job without the model's `side.equals("CANCEL")`, and `>=` for `>` in `onEnd`.

**Roundings.** The copy shows each `setScale`, `divide`, `Math.round` and division of integers as a fraction, and the congruence that formulas use gives the tie. `(cents * 137 + 500_000) / 1_000_000` has its tie where
the division leaves nothing, so such a division is aimed at both. A site is an instruction *and the calls that lead to it*: with one `cents(x)` helper, the easiest amount would take all the ties. A double counts only on its exact tie.

| Texts: option | |
|---|---|
| Give every open field all the string constants of the class | Most are names of fields and outputs. Not built |
| Aim a few events at each text, as at a number | `OPEN` and then `CLOSE` in one key would almost never happen. Not built |
| **Play some events once for each commit, see which field meets which constant, and draw those as a formula's are drawn** | Chosen. It repeats, since one text opens the way to the next test. A field is known by its pattern |

**Last totals.** A key's first events say nothing of its total at the end. Worse, a timer at the end of the day was fired after those few, and counted as met. Such sites now get all the events of a key: of every key up to
200,000 events, and of a sample beyond. So do totals and counts that need more than a key's first 256 events.

**What is owed.** No range can be carried through Java, so `ModelReach` samples one. A missed boundary is owed if it is exact, two values bear on it, and it lies among the samples and on their stride; or if it is a count or a total that more events would reach.
So `2 * total == 1_000_001` and `round(x / 3)` are listed. With one value alone the root finder and the congruence are exhaustive, so a miss is no debt.

In 30 seeds the tests met all nine ties and ten texts. Seed 13 missed the total in `onEnd` and said nothing. The first guess, that the early search had used up the keys, was half right:
the site drew three calls that another site had settled, found no field to turn, and was taken for the end of a loop. It now draws among the calls that may change.
Of 327 frozen verdicts near models none changed, and no job got a new line of a model's as not checked.
Three Flink jobs, one with each mistake, passed 4 of 4 trials in 0.6.0. Now each fails 4 of 4, and their twins pass.

## Left

- A query's comparison of what no formula can spell, such as `CHAR_LENGTH(k) * qty`, is listed. So are a model's regular expression, and its test of a key for a text.
- What a model leaves to a library is unseen, and so is a total over all keys.

**Tests.** `BoundaryValuesTest`, `QueryBoundariesTest`, `ModelThresholdsTest`, `ModelRoundingsTest`, `ModelTextsTest`, `ModelTotalsTest`.
