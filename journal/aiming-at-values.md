# Aiming inputs at the contract's boundaries in value

## The problem

A contract said `notional > 1000000.00` and `round_even`. The job had `>=` and `HALF_UP`, and passed 100 trials. So did a risk job with `>=` for `>` between a window's sum of
rounded, joined amounts and an as-of limit. Both were found by a model, using the release as a team would. One amount in 2 × 10^8 is that threshold, and one product in 10^8 is a tie: more seeds are no cure.

## Options

| Option | Why not, or why |
|---|---|
| Draw the formulas' literals as field values | Twenty lines, and it mends `amount > 100`. It does nothing for `qty * price`, a sum, or two computed sides. Not built |
| Narrow the ranges in some seeds | It needs the same knowledge of where the boundary is, and a sum of three amounts still misses. Not built |
| Execute once, let the oracle say how far off each record was, and execute again | It doubles each trial, and the events would depend on the job |
| Reserve a key and a minute for a made-up scene | A join's key is often an ordinary field, a window's key may be computed, and a generator sets either. Not built |
| An SMT solver | Native code in each runner, and products of three fields are outside what it does fast. Not tried |
| **Compute a slice of the seed's real events, and search on the few behind one record** | Chosen. It needs only the formulas that the oracle has compiled |

## How it works

`window`, `stages` and input filters become one list of steps. A query's plan is first redrawn as stages, as far as those can say it. For a slice of event time, each step's records are nodes that know their sources.
A search takes one record, and turns the fields of its events one at a time.

- **A comparison** is a root of `left - right`: a straight line through two looks, or else a bracket. A field that cannot cross stays at its best, so a sum gets there by several.
- **A tie** is a congruence, solved by a modular inverse. With a rounding before it, the next dividends that would do are sought as roots.
- **A count,** or a sum out of reach, gives other events of the same time the window's key, or its own events another. No event is added, so ids and partitions stay.
- **The record must matter:** with the boundary flipped, some output must change. Otherwise `side = 'BUY' and x > 5` is met on a sale. After twelve that do not, any is taken, since `if(a > b, a, b)` never matters.

The edge `boundary-values` has a stream of its own. A stored spec lacks it, so an older case keeps its events.

**The oracle says what was met,** from the registers of its own formulas. A wrong guess of the search, such as an event that comes late, costs an aim and no verdict.
A query runs in Calcite, so there the search's word is taken. That is weaker: behind a deduplication that the sketch cannot draw, an aimed event may never count.

## What is owed

If every miss kept a run from passing, `filter: cents > 0` on `long 1..50_000` would. So each register gets an interval and a stride.

| A boundary that no trial met | Is | Because |
|---|---|---|
| `cents > 0`, `2 * n > 101`, `round(n / 3)` | Listed | The ranges prove that no input has it |
| `x > 5` behind `filter: x > 9` | Listed | The search met it in three slices, and only in dropped records |
| Doubles, texts, keys, event times | Listed | No range decides whether they can be equal |
| `count() >= 5000` in a small trial | Owed | Production can reach it |

**Doubles were the risk of a false fail.** A right job that adds in another order is on the other side of an exact boundary. So aimed doubles are multiples of 1/64, unless one is compared as it is, and no aim is kept
that leaves any double within 10^-6 of a boundary.

**A generator has the last word.** To overrule it would meet more boundaries, and would break what it keeps true between fields.

## Numbers

`BoundaryValuesTest` has 34 formulas, each with one mistake, on 6,000 events.

| Of 20 seeds each | The mistake shows |
|---|---|
| Without the edge | In no seed for 25 formulas, and in 3 or fewer for 4 more |
| With it | In all 20, for all 34 |

The risk job passed 12 of 12 trials of 20,000 events. With `>=` it failed 12 of 12, and so it did with `HALF_UP`.

| CPU-ms to make a seed's input: median of 12, one core of a busy machine | 20,000 events | 2,000,000 |
|---|---|---|
| `reference`, whose standard trial takes about 940 | 4 → 17 | 1 → 51 |
| `flink-desks` | 1 → 12 | 1 → 16 |
| The risk job | 1 → 12 | 1 → 58 |

## What failed

`flink-desks` was given 14 more boundaries, five of them on its roll-up of quarter hours. In the first two rows no output read them, which costs attempts.

| Version | 20,000 events | 2,000,000 |
|---|---|---|
| One slice for all boundaries, as long as the longest window | 1.9 s | Out of a 300 MB heap |
| A slice for each length of window, with only the steps before the boundary | 1.6 s; `fills < 30` unmet | 23 s; all five unmet |
| Events can leave a roll-up too; work is counted where it is done. **Kept** | 0.7 s; all found | 12 s; three of five found in the seed that was looked at |
| A huge window is thinned once, for all attempts | | 12 s; two of five. Why is not known |

The first guess was that a window's size only costs time. In fact a sum of 20,000 amounts has no fine step left until most of them are gone.

## Left

- A roll-up of tens of thousands of events, as above. Beyond 1,500,000 records a slice takes only some keys, and then misses a window with another key.
- Unstated ranges, subqueries and models came [later](bugs/unaimed-threshold-passes.md). A formula after a model is owed and not aimed.
- What a query's sketch cannot draw is listed and not owed. A tester found that such comparisons were at first dropped in silence, `SUM OVER` among them.
