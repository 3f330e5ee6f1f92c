# A job whose rows Kafka 4 refuses passes

Status: open.

**Found by** a model, testing the connectors. Rows of a global window are stamped with the end of time. A stock Kafka 4 refuses a record that is over an hour ahead, and Kafka 3 takes it.

**Cause.** The broker never looked at a timestamp.

**So far.** As with the broker's other limits, a trial grants it, and lists what the job needs as assumed. Failing it would fail right jobs on Kafka 3.

Listing it for any one such record would list it for nearly every job, since inputs have a few wrong clocks on purpose. So most of a topic's records must be ahead.

**Why it is open.** The job still passes. No key of the spec states this limit, so no trial enforces it.

**Test.** `ClientSettingsIT`.
