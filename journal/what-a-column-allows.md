# A scene may use what a script's column allows

## The problem

A table's column that the spec does not describe becomes a field with a description, such as `decimal 0..999.99`. After that, nothing told it from a field that a person had described.
So no [scene](mutants-measure-values.md) gave it a negative value, a great one or a null, and two wrong scripts passed: [one that lost a lower bound](bugs/scripts-decimal-is-never-negative-in-a-scene.md), and [one that mishandled nulls](bugs/null-test-on-an-expression-draws-no-null.md).

## The design

The field keeps a `Latitude`: whether its column is nullable, and how great a number it holds. Ordinary trials ignore it, so no seed's events have changed.
A scene that uses it is played under a contract in which that field is open, or has `or null`. The queries are compiled again for that contract, since a planner drops `IS NOT TRUE` on a column that has no nulls.

Nulls are the search's last resort. It tries them in one field at a time, and then in pairs, on the mutants that nothing else has told apart. One scene then has nulls in all the fields that told any.

## Options that lost

| Option | Why not |
|---|---|
| More idioms in `TestedValues` | Each has a twin |
| Give the implied ranges a ceiling, as a plain `long` has | Ranges with a ceiling grow in ordinary trials, so every script's seeds would have changed |
| Nulls in every nullable column that a query reads | Nearly all DDL leaves its columns nullable. A script with `COUNT(*)` for `COUNT(id)`, or with the branches of a `CASE` the other way round, would fail on rows that production never has |
| Keep the first field whose nulls tell a mutant apart | Under `(qty + lots > 500) IS NOT TRUE`, a script that takes care of `qty` and not of `lots` would pass |
| Nullable types for all of a script's columns in the one compiled query | The sketch and the conditions are read from that plan, so it could have moved the aiming of ordinary trials |

A scene is left out if the query's own rows have a null in the output's key, since Flink's sink refuses such a row from any job.

## What stays a limit

A query such as `CASE WHEN qty > 500 THEN 'big' ELSE 'small' END` gives a null a meaning without saying so, and has no part that matters for nulls alone. Nothing tells whether its author meant that.
The result lists such columns under "values not measured". It also lists regular expressions, the libraries that a model calls, and the mistakes beyond the sample of 300, which were silent before.
Lengths of time, doubles and patterns in the contract's own text have mutants, so one that no scene reaches is named as a survivor.
