# `strength` scored a job whose run could not pass

Status: fixed.

Found by a model, working as a newcomer. Its only fault never struck. The mutant that lost its state survived, and was said to change no row.

**Cause.** The unchanged job was held only to each trial's outcome, and not to what the spec asks of a run.

**Fix.** It exits with 2, and names the gap.

**Cost.** Too few `--trials` to meet a rare case now give no score.

**Test.** `StrengthIT`.
