# A small MySQL that is held to the real one

**Problem.** H2 in its MySQL mode stored other values than MySQL and took statements that it refuses ([the finds](bugs/h2-poses-as-the-database.md)). Its test was 23 recorded scripts.

| Option | Why not, or why |
|---|---|
| The real server, as for [PostgreSQL](real-postgres.md) | Maven has no build of it, and MariaDB is another imitation: its `JSON` is text |
| A parser and a list of allowed constructs, over H2 | Each allowed construct would still need a translation, since H2 differs in division, rounding, collation, assignment order and JSON. H2 also keeps a locale in a static field |
| **JSqlParser, and an interpreter of the allowed constructs** | Nothing is accepted by accident: what has no code is refused by name. It is also more code |

JSqlParser takes the SQL of many databases. So a statement is put together again from the parts that we know, and any other clause shows as a difference in its text.
Where MySQL's answer depends on a value in a way that is hard to copy, that value is refused: an unsigned difference below zero, the order of punctuation, a JSON number of 16 digits.

## What the generated test found

`MysqlFidelityTest` draws a table and 25 statements, and sends each that is not refused to MySQL 8.4.2 as well. It runs in New York with a Turkish locale.
The interpreter was written from memory of MySQL's rules, and then:

| Round | Scripts that differed | Causes |
|---|---|---|
| 1 | 84 of 300 | A missing default is reported after the values' errors. A literal that a column's character set lacks fails even if it is never evaluated, and so does a constant in a `WHERE`. The driver does not rewrite a batch with a parameter in its update. And the test's own database had the wrong character set |
| 2 | 5 of 300 | How many places the driver gives a time. A reserved word after a dot is a name |
| 3 | 10 of 1,500 | A rewritten batch takes all its ids at once. The older collations sort `_` after the letters. A null that is set to null |
| 4 | 0 of 1,600, with 20,138 statements that ran without an error | |
| 5, with typed setters and `useServerPrepStmts` | 24 of 400 | 20 had that setting, which had been listed as harmless: a float arrives as a float, and the server guesses a parameter's type from its neighbours. Which of several rows fails first |
| 6 | 1 of 2,000 | The null again, in a statement in lower case, which the test did not recognise |

The test varies only the settings that it is given. A model that tested the build found a right job that failed with `serverTimezone=UTC`, which was not among them, and now is.

Division was right at once: MySQL computes a quotient in words of nine digits and cuts it off, so `1 / 3` in a `double` is 0.333333333.
XA had been given PostgreSQL's error codes. It now has MySQL's, and 4,000 random calls from three clients agree.

**One difference is left on purpose.** MySQL compares a row's bytes, also those behind a null. So setting a null to null may count as a change, and move an `ON UPDATE` time: 4 of 1,500 scripts.
Refusing that would refuse every replayed upsert with an empty column. The test allows just this difference, and ends the script there.

**Not compared.** Locks: the waits are those of rows and keys, without InnoDB's gaps. `INSERT ... SELECT`, `CAST` and generated columns ran on H2 and are now refused.

**Size.** The module was meant to shrink, and grew from 3,767 lines to about 6,500: 2,300 for PostgreSQL's wire and process, 3,100 for MySQL, 600 that they share, and the rest SQL and shell.
What shrank is how much of it is guessed.
