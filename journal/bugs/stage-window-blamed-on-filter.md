# `explain` blamed a filter for a window that never fired

Status: fixed in 0.6.0.

**Found by** a model, using the product as a newcomer would. Under stages it said that an event never reached the window, below a
story in which it had.

**Cause.** Any faultless `lost` with no output was taken for a missing arrival.

**Fix.** That finding has a symptom of its own, and only it gives `event-filtered`. No row's values are blamed for a finding
without a row, and a story under stages no longer expects `{}`.

**Test.** `UnshownCausesTest`.

**Cost.** More cases end with `Cause: unknown`.
