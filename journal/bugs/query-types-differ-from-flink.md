# A query's types and functions differed from Flink's

Status: fixed in 0.6.0.

**Found by** two models: one testing the fixes, and one trying the suspects of earlier rounds, which ran 71 expressions and queries through both Flink 2.3 and a `query`. Each difference failed a job against its own text.

| Expression | The query had | Cause |
|---|---|---|
| `yen / 3`, of a decimal with no digits after its point | An integer's quotient, so a job that dropped the fraction passed | A `Field` did not know that it was a decimal |
| `CAST(ts AS TIMESTAMP(0))`, also in a comparison or a `GROUP BY` | The milliseconds too | Calcite's cast changes only the type |
| `LOG(2, x)` | The logarithm of 2 to the base x | Calcite's is BigQuery's |
| `EXTRACT(MILLISECOND FROM ts)` | Those since the minute | Calcite's rule |
| `CAST(x AS FLOAT)` | 64 bits | Calcite's type |
| A double as text | `0E0` for `0.0` | Calcite's spelling |
| `REPLACE(s, '', t)` | No change | Calcite's rule |
| A `TIME(3)`, NaN or an infinity in JSON | No milliseconds; a number, where JSON has a text | `Query.value` |
| `'€'` | A refusal | Calcite's default charset is Latin-1 |

**Fix.** Each now is as in Flink.

**Left as it is.** A product of decimals is exact, where Flink rounds to 6 digits once its type would pass 38. Rounding by the query's own 19-digit columns would fail every job that has narrower ones, or uses `BigDecimal`.
`LN` of a negative number, `LPAD` to a negative length and `OVERLAY` past the end stop the query, so the trial is inconclusive and says why.

**Test.** Cases in `ArithmeticTest`, each of which failed without the fix.

**Cost.** A spec's stored form has `wholeDecimal` on such a field. An earlier spec lacks it, and replays as it did.
