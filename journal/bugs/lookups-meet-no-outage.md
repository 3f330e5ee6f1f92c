# Lookups met no outage, and hid the outages of the other systems

Status: fixed in 0.6.0.

**Found by** a model, reading this release's changes. Its second half came from a test that I had expected to pass.

**How it showed.** A lookup failed at most four times in a row, so retries always got through. And a job that ignores its producer's errors passed six of six outages if the send was in an asynchronous function.

**Cause.** Every `call-refused` fault also failed the next lookups. In a job with no retries that brought a restart with each outage, which mended whatever had been swallowed.

**Fix.** Half of the outages take the lookups' service away like any other system, and the rest leave it alone. Short refusals are as they were. `reliable-lookups` holds for both.

**Test.** `OutagesIT`: the row `async`, which failed so, and `aLookupThatGivesUpAfterAMinuteLosesRows_andItsTwinDoesNot`. The second excludes stalls, which find the same mistake.

**Cost.** The traces of jobs with lookups change in seeds with an outage.
