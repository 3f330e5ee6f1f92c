# JUnit skipped the cases in a subfolder

Status: fixed.

Found by a model, testing the clients. A team sorted its cases into `cases/` and `cases/sinks/`. The second were left out without a word.

**Cause.** Only the folder itself was listed.

**Fix.** The search goes down, and through links, as that of `run` does.

**Cost.** A case that was moved to a subfolder to switch it off now runs.

**Test.** `CaseFoldersTest`.
