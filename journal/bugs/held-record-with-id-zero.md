# A held record with the id 0 could not be followed

Status: fixed.

**Found by** `OtherHabitsIT`, once its seed drew other events. A right join was inconclusive.

**Cause.** A row must be [clearly most like](latest-join-that-waits-never-passes.md) one held record. An id counts twice for that: as a value, and under its name.
Every record had a 0 in some unused field, so the id 0 counted once, and another held record had the same amount.

**Fix.** A lead of one is enough for the record that was held first. Its place is the second sign.

**Dropped.** Accepting that lead for any record would let one value that is equal by chance choose it.

**Test.** `OtherHabitsIT.aJoinMayReleaseSeveralRecordsAtOnce`.
