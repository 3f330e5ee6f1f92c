# `init` saw a crash on late events, and drafted a contract without them

Status: fixed.

**Found by** a model, trying wrong jobs against their drafts. The job's window threw on each update. It passed by `init`, `confirm` and `run` alone. 0.7.0 has it too.

**Cause.** `init` took the crash loop under `stages` for a flaw of the draft, and went on to `compare`, under which no event is late. It dropped the first form's reason.

**Fix.** A crash loop keeps the form that showed it, and is printed. If stages get no verdict for another reason, `init` prints that reason, and only an edit confirms the `compare` that replaces them.

**Cost.** A job that throws on late events on purpose needs a workload without them, or `init --compare`.

**Test.** `DraftHidesNothingIT`.
