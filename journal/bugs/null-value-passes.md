# A null amount and a time in seconds pass where an output lists no fields

Status: fixed.

**Found by** a model, using the release as a newcomer. [An earlier fix](stage-formulas-never-compared.md) had left both over.

**Cause.** A row kept no difference between a null and a missing field, and it may lack a copied one. A copied time was left out, since its spelling is unknown.

**Fix.** A stated null is a value. A copied time is compared in any spelling that loses nothing: the input's, ISO's, SQL's, or a number of seconds, milliseconds, microseconds or nanoseconds.

**Dropped.** Requiring the input's spelling fails a right job that parses a time and lets Jackson write it. Owing a field once some row has shown it fails a topic with rows of several shapes, and an older release's rows.

**Cost.** A job that means to cut a time, or writes a pattern of its own, must list its `fields`.

**Test.** `StageFormulasTest`.
