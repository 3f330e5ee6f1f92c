# Races past the sampled objects passed

Status: fixed.

Found by a model, reading the code. Tasks could race unseen past a collection's first 64 elements, or past the nearest 2,000 objects.

**Cause.** What the sample left out was never read.

**Fix.** If a sample is not whole, a `Census` reads the rest, [up to a bound](races-in-a-large-tables-last-rows.md), each time that the process has grown four times older. What has changed since the last one, or is not safe for threads, is then read around each of the next turns, and judged as a sampled object is.

Lifting the sample's limits was the other way. But samples get rarer as they get dearer, so one large table would have hidden the races beside it. Reporting all that is too large would have stopped every job with a table of rates.

**Cost.** A job with large static tables has them read about eight times in a process, and needs memory for one reading. Other jobs pay nothing.

[Known libraries' own static fields](races-in-a-librarys-statics.md) are another matter.

**Test.** `StaticIdiomsTest`, in the idioms with `Far` in their names.
