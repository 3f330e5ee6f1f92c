# A join that releases several records at once never passes

Status: fixed.

**Found by** a model, testing the oracle. Payments waited for their card's first limit. Each row kept its id, as the manual asks, and every trial was inconclusive. So was an as-of join whose timer releases all that the watermark has passed.

**Cause.** Values told held records apart only if they shared a timestamp. A timer was not thought to release a record later than itself.

**Fix.** In a stage's task, a row stands for the held record that it is clearly most like: by one value under its own name, or two others. Once a timer's own records are out, those up to the watermark count too.

**Dropped.** Comparing each row with the later records from the start would follow a drain in any order. But a computed field may equal a later record's by chance, which would fail a job that passes today. So values are asked only where the answer was a doubt.

**A wrong guess.** A drain at first raised no doubt. Then one that drops unmatched records failed: a later record's row was taken for the dropped one's. So a drain passes if all agrees, and is otherwise followed by its values, as before.

**Cost.** Each such row is compared with each held record, up to 2,000.

**Test.** `OtherHabitsIT.aJoinMayReleaseSeveralRecordsAtOnce`.
