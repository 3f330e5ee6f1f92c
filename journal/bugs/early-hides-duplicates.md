# `early: true` hid a total that was committed twice

Status: fixed in 0.6.0.

**Found by** a model, using the product as a newcomer would. A trigger that also fired for the clean-up timer wrote every total
twice. It passed `init`'s draft, with `nothing written twice: pass`.

**Cause.** One flag allowed both early and repeated firings, and nothing listed it.

**Fix.** `early` allows only the first. A firing with no new record, after the task has sent on a watermark beyond the window's
end, is a `duplicate` unless the stage says `repeats: true`. The draft asks about each, and verdicts list both.

**Test.** `TriggersTest`, with `ALSO_AT_THE_CLEAN_UP`, and `ResultGapsTest`.

**What lost.** Forbidding every repeat once the watermark has reached the end. One jump of the watermark fires several of a
`ContinuousEventTimeTrigger`'s timers, all with the same events, and that job is right.

**Cost.** A spec whose trigger repeats on purpose needs the new key.
