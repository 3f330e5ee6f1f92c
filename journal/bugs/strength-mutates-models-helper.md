# `strength` planted mistakes in the model's helper

Status: fixed.

Found by a model, working as a newcomer. The right job failed against the broken model, and each such mutant counted as killed.

**Cause.** Only the classes that the spec names were left out.

**Fix.** So is any class that only those use. Keeping just what the entry point reaches was dropped: it would lose classes that are loaded by name.

**Limit.** A class that both the job and the model use is mutated for both.

**Test.** `OwnClassesTest`.
