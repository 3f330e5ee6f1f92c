# A script is held to its tables

**Problem.** `contract.ddl` stands for production. Trials wrote and read records by it, and hoped that data would show where a script differs. Data cannot show a wrong
topic or connector, a narrowed sink, or a key's format. Four finds passed with "proved values" in that way.

| Option | Why not, or why |
|---|---|
| Draw data for more kinds of difference | It keeps the default that failed: a kind that nobody thought of passes |
| Refuse any difference when the spec is read | A narrowed source would lose its failing trial, which shows the harm on a row |
| Require equal text | A new broker or password would stop each gate, and the file would hold secrets |
| **Run the trials, and let any difference outside a short list bar a pass** | Chosen. A failure still comes first |

## What is harmless

- Addresses and secrets. Of a JDBC address, [all but those and tuning](bugs/jdbc-schema-in-url-ignored.md) counts, if the file has one.
- Tuning: Kafka's `scan.*`, `sink.*` and `properties.*`, which trials try, and [a list](bugs/row-selecting-options-count-as-tuning.md) for other connectors.
- A source's wider type, [if its format reads it rightly](bugs/widened-avro-decimal-passes.md), and a column that it leaves out, if records name their columns.
- A source's metadata columns, and computed columns but for the event time's. Those are logic, and a query must write them out.

An option that the list does not know counts. `AgreedOptions` has the list, and `init` copies by the same one.

## Copies that 0.7.0 made

They have each Kafka table's topic and formats, so most such specs pass as before. They lack lookups, `path`, `PARTITIONED BY`, `table-name` and most options of a format.
I considered comparing only the options that a file has. But then a commit could add `csv.null-literal` unseen. So a missing option is a difference, and the run
says which, with both values. A missing `topic` or `table-name` means the table's own name.

## What it does not do

A spec without `contract.ddl` [holds only topics to their names](bugs/script-without-agreed-tables-passes.md).
