# A JSON output beside an Avro input is read as text

Status: fixed in 0.10.0.

**Found by** a model, trying to break the fixes of this release.

**How it showed.** A right job with a model, an Avro input and an output with no `format` fails every trial with `wrong-total`. With `format: json` it passes.

**Cause.** The output took the input's format. Plain Avro cannot be read without a schema, so `WholeReader` fell back on a line of text, and split it at commas.

**Fix.** Under a model or a query, such an output is JSON, since plain Avro without a schema could never be right there.

**What is left.** Beside `confluent-avro`, an output is still in that format unless it says otherwise.

**Test.** `UsualFormatTest`.
