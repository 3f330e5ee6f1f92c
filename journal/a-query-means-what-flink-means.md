# A query means what Flink means

**Problem.** A contract's query ran on Calcite with a few mends, and each round of testing found more places where it differed from Flink: nine in 0.6.0, and ten more in its
release. Each failed a right job against its own text, or passed a wrong one. The manual said that functions "may differ at their edges". Mending examples did not converge.

## Options

| Option | Why not, or why |
|---|---|
| Flink's planner as the oracle | It would share its operators with a SQL job, and it wraps a `BIGINT` sum in silence |
| Another engine, such as DuckDB | A third dialect. It needs the same test, so the test comes first |
| A list of accepted names, and a test of examples | The two drift apart, and the differences were mostly in one *type* of an operand: `BIGINT / DECIMAL`, `FLOAT` as text |
| Compute the list by planning the test's queries at each start | Over a thousand plans before each commit's first trial |
| **One table of forms, read by the check and by the test** | Chosen |

## The table

A *form* is SQL with a kind in each operand's place, such as `SUBSTR(string, int)` or `LEFT JOIN`. `docs/query-forms.txt` has a line for each family, and expands to 1,242 forms.
`UsedForms` spells each call of a validated query in that way, and `Accepted` refuses one that is not listed. So the refusal names what to change.

The check reads the syntax tree, and not the plan. By then `GREATEST` is a `CASE`, constants are folded, and the user's words are gone.

`AgreesWithFlinkTest` turns each form into queries, and runs them on the query's engine and on a MiniCluster in streaming mode:

1. With each operand a column of edge values, in up to 300 combinations. Aggregates, windows and joins get 48 events with ties and nulls.
2. With operands that are literals or `NOT NULL` columns. Both planners take other paths for those.
3. With one form inside another, 400 times, and some of those in a `WHERE`.

Values must be equal, and so must types, down to a decimal's digits, since a type decides the next operation. Where one side fails the other must, but that the query stops at an overflow.
A second test shows that each line's sample really uses its form.

The test knows an engine only as `Engine`: SQL and rows in, types and rows out. To try another engine, implement that. Where Flink spells a thing otherwise, as a temporal join for `ASOF JOIN`, the line has both texts.

**Making it cheap.** One failing row would end a Flink job, and a job for each expression takes a second. So 24 expressions share a query, 40 queries share a job, and the source is chained
to the query's operator, and catches what that throws for each row. The test takes about 120 CPU-seconds on a busy machine. `flink-table-planner-loader` keeps Flink's own Calcite apart.

## What it found

Beside the known finds, [many that nobody had met](bugs/query-differs-from-flink.md).

**A wrong guess.** I took columns and literals in a `SELECT` for enough. The first version then shipped a new false failure: `WHERE price >= 6.14` kept 6.11. A helper value in the plan had the wrong scale, and Calcite
folds constants by their type, but only in a filter. The generator of jobs found it within ten minutes. Step 3 came of that, and at once found an old bug of the same kind.

## Where equality has no meaning

| Case | Decision |
|---|---|
| A product whose type passes 38 digits | Flink rounds it by the widths that the job declares, which a contract lacks. Rounding by the query's 19 digits would fail a job with `DECIMAL(18, 4)`, and never rounding fails `SUM(price) * rate`. So the query is validated again on the narrowest columns, and a product is rounded only if it is rounded there |
| `VAR_SAMP` and `STDDEV` of integers or decimals | Flink 2.3 computes in doubles and cuts the result, so the last digit depends on the order of arrival. Refused: cast to `DOUBLE`, and set a `tolerance`. Under `OVER`, Flink gave NaN for equal values, so that is refused too |
| A `FLOAT` with a `DOUBLE`, and sums of `FLOAT` | Flink's result type depends on the operands' order, and its sums on the events'. Refused |
| `CEIL(ts TO MONTH)` | Flink leaves any time on the first day in that month. Refused |
| Times before 1970 | Flink's `EXTRACT` and casts are wrong there: an hour before 1970 is 0. Since 0.9.0 the test has three such times. They differed in `EXTRACT`, in `FLOOR` to a month or more, and in casts that drop digits, and never at midnight, since Flink divides towards zero. Those forms now stop the query on such a time, unless it is midnight. Following Flink would have failed a right DataStream job |
| Arithmetic on a `FLOAT` and constants alone | Flink folds it in other digits: `0.0 + CAST(0.045 AS FLOAT)` is 0.045. Refused since 0.9.0. The test now draws `FLOAT` constants everywhere else |
| NaN between two constants, and `-0.0 + 0` | Flink disagrees with itself, by whether it folds them. The test leaves those out, and the manual says so |

## Limits

- CI runs one seed, which draws one width for each operand of a form with several. `-Dseed=N` draws others. Seeds 1 to 5 were run as the table grew, and the last table agrees under 1 and 7.
- The yardstick is Flink 2.3. A job on another release may differ.
- Patterns are values, so only some of `LIKE`, `REGEXP` and `DATE_FORMAT` are tried. The last two use the same classes of the JDK as Flink does.
- Some of BigQuery's functions ran before and are now refused, such as `SAFE_DIVIDE` and `TIMESTAMP_TRUNC`. So is `WITH RECURSIVE`. `CUMULATE`, `window_time` and `TRY_CAST` never ran.
