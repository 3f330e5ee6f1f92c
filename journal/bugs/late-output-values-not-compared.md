# Late rows with negated amounts pass

Status: fixed.

**Found by** a model, using the release as a newcomer. The manual says that an output with no `fields` is compared by name. That held only if a stage computed one of its stream's fields, or it had a key. So late, filtered and deduplicated rows were never read.

**Fix.** Each such output in JSON, in Confluent's frame or with a schema gets its stream's fields. A schema's lists, maps and bytes are compared too.

**A trap.** An output's format defaults to the input's, and these rows had never been parsed. A right job may write them as lines of text. So where no field is owed, a row that cannot be read has no columns, and values stay listed as not proved.

**Cost.** Those rows are parsed. A job that changes a column and keeps its name must list its `fields`.

**Test.** `StageFormulasTest.soIsOneThatOnlyCopies_whereverItsRecordsComeFrom`.
