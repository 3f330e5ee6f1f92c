# A job that drops the microseconds of a time passes

Status: open.

**Found by** a model, reading the generator. A copy that cuts a `timestamp-micros` to its milliseconds agrees with `SELECT *`. By reading,
so does one of a `timestamp-nanos` or of Protobuf's `Timestamp`.

**Cause.** A true time is a whole number of milliseconds, so the finer digits of every record are zeros.

**What was tried.** With the field described as a decimal of milliseconds, the records get those digits, the copy is right and the cut is
wrong. That cannot be the default, since the field is then no time: a query cannot use it as a `TIMESTAMP`, nor a formula spell it `as iso`.
Filling the digits with noise was only thought through. A query's times are `TIMESTAMP(3)`, as Calcite's are, and a model's are
milliseconds, so every job that rightly keeps the noise would fail. It takes a finer type of time in queries, formulas and models.

**Test.** `FineTimesTest`, whose last assertion is marked as expected to fail.

**Until then,** in Avro, describe the field as in `seen: decimal 1700000000000.000..1700000999999.999`. The event time cannot be described so.
