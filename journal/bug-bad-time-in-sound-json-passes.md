# No well-formed record has a bad value

Status: open.

**Found by** a model, testing jobs of common shapes.

False pass.

**Expected:** with "unreadable: dropped", a script that relies on json.ignore-parse-errors alone does not pass, or the result says which damage was not tried. Flink 1.20
reads a bad time as null, throws "RowTime field should not be null", and the job loops on that record for ever.

**Happens:** it passes, and nothing about unreadable records is listed as not checked. One such record in a recording, marked unreadable, gives crash-loop.

**Cause:** RecordWriter.damage only cuts a record short, and Producers sends null values. No damaged record is well-formed JSON with a bad or missing field.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run public/bad-time-in-sound-json-passes` shows it on the packaged product.
