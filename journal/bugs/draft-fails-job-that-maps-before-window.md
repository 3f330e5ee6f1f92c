# A job that cleans a field before its window failed its own draft

Status: fixed.

**Found by** a model, trying right jobs and their wrong twins. The job put a field into upper case, and so its late rows were no copies. 0.7.0 passed it.

**Cause.** A draft leaves out the job's maps, and [late rows are now compared](late-output-values-not-compared.md) with the input.

**Fix.** If one of `init`'s trials shows a changed column, it drafts that output's `fields` as ignored, and says so. Only an edit confirms that line, since nothing else tells a cleaned field from a spoilt one.

**Cost.** That output's values are unchecked until its fields get formulas. If the three trials miss the change, or the input is Protobuf, the run fails and its finding names the cure.

**Test.** The job was drafted and run before and after the fix. No automated test covers it yet.
