# A crash loop was blamed on a fault's exception

Status: fixed.

Found by `TaskManagerRulesIT`, once new inputs had moved its seeds. A job threw for a stray key at every restart, and the reason named a time-out of the broker.

**Cause.** The reason had the exception that passed the limit, and an outage had caused that one.

**Fix.** It has the latest of the class that was thrown most often since the last checkpoint.

**Test.** `TaskManagerRulesIT.aKeyOfAnotherTaskThrowsWithShortcutsToo`.
