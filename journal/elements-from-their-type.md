# Elements from their type

## The problem

A stand-in made a replaced source's elements from JSON, by their class. That of a `Row` or a `GenericRecord` says nothing of its fields, so two public jobs got no verdict.
A replaced sink wrote a changelog as it came, and the intermediate rows of a `GROUP BY` differ between any two runs.

## Sources

| Option | Why, or why not |
|---|---|
| Draw elements, and carry them in Flink's own serializer | The oracle, samples, cases and findings all work with records and their fields. Each would need a second form |
| **Keep the records, and walk the type information to make each element** | Only the stand-in changes |

`ElementMaker` reads tokens, and not a tree, since a tree that keeps a decimal's digits loses a double's minus zero.
Avro's records are read and written by the job's own Avro, so their input is simply `format: avro`.
A `Row` whose type is generic has no fields to go by. It is refused with the cure, and no order of JSON members is guessed.

## Sinks

With a key, a row's kind is applied as an upsert sink would. Most changelogs that reach `print` have no key that the graph shows.

| Option | Why, or why not |
|---|---|
| Take the whole row for the key | An upsert is written at once. A replay may go through other totals, and would leave the first attempt's rows behind |
| Have `init` find the key from the rows | It would be a guess, and a retracting stream may have equal rows |
| **Count 1 or -1 for each row, in an exactly-once output, and add those up** | `summed` already did all but drop a sum of zero |

The pairs of `toRetractStream` are taken as rows with those kinds.

A stream that has `+U` without `-U` keeps all its versions that way. Its trials are inconclusive until the output has its key.

## What trying real jobs showed

- `init` found no sink in a job that ends in the Table API's `print`, which has an operator of its own.
- No Scala job with a case class started. Scala's library asks for `System.console()`, which was refused as reading standard input. It is now null, as on a cluster.
  A job on `flink-scala` 1.20.1, with nested case classes, an `Option` and lists, then got a right draft and passed 3 of 3 trials in one JVM. A runner still refuses it, since Flink's serializer runs Scala's compiler, and that looks at the working folder.

- `toRetractStream` did not link. The planner asks whether a type is a case class's, and a cluster has that class in `flink-scala`, which the host lacked.
  The host's table jars now have that one class. The whole jar was left out, since Flink's Kryo takes another instantiator if it finds it. A job that prints such a stream passed 3 of 3 trials from its draft.
  The planner of Flink 2 needs the same class from `flink-table-api-scala`, and gets it in the same way.

## The guesses stay

`Layouts` and `FieldFlow` guess the records that a job parses itself. A type does not show those, and a draft with no sample still needs them. A draft with a sample never runs them.
