# After an interval join, a lost last total passed if an earlier one had its values

Status: fixed in 0.6.0.

**Found by** a model, trying the suspects of earlier rounds. Under `values-only`, a sum went 5, 7, 5, and the rows did not show which partner they had. The rows 5, 5, 7, 7 passed.

**Cause.** Rows of several partners that look alike were only counted, and each 5 was taken for a complete total.

**Fix.** `SharedRows` reads them from the last back: each row of an earlier total needs a complete one after it, for its own partner.

**Test.** `AlikePartnersTest`, which failed before. `ValuesOnlyTest` holds right jobs with such partners.

**Limit.** That is a necessary condition. Whether rows can be shared out in full is hard in general, so verdicts still list the gap. **Cost.** A few bytes for each such row, until its window is forgotten.
