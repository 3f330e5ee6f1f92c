# A price that was cut to a float passed

Status: fixed.

**Found by** a model, trying right jobs and their wrong twins. Prices of up to 90 million were off by up to 4.

**Cause.** [An earlier fix](draft-fails-job-with-a-float.md) compared every unlisted copy of a double as a float.

**Fix.** That rule is gone, so a float needs a `tolerance`. `init` drafts one, to be confirmed, if an input's or the output's class has a float.

**Cost.** A spec of such a job that was not drafted needs that line.

**Test.** `CopiedColumnsTest`.
