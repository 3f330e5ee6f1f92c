# An executor's work runs later

## The problem

A sink handed its batches to a thread, and did not wait for it at a checkpoint. On a cluster a crash loses those rows. In a trial the work [ran at once](library-pools.md), so nothing was ever pending.
The sink and its mended twin were both inconclusive, and with the `harmless-pools` line that the result offered, both passed.

## Where the work runs

The job's own work now waits in a queue of its task. It runs in a later step, or when the task waits. A library's still runs at once.

- **The delay** is up to 20 ms in one step of four, and otherwise up to 20 s. The work must stay pending until the checkpoint is complete and a fault strikes. The sink that does not wait fails 16 of 32 seeds, and its twin passes all 32.
- **Any wait ends the delay,** however short its time-out. Otherwise `get(1, SECONDS)` would fail a right job for a stall that the trial made up. One sleep does not end it, as with Kafka's producer.
- **The work lies in the pool's real queue.** A job may flush by polling `getQueue()`, and `shutdownNow` must drop it. Running it whenever the job asks for the queue's size would have let a gauge hide the bug.
- **At the end of the input** it runs at once. A sink that keeps its unconfirmed batches in state need not wait, and production has no last checkpoint.

## What still needs the line

The twin must pass as it is. But a trial runs each piece of work whole, so letting off every executor would pass `executor.execute(this::flush)`, which races with the task on its batch. That job was inconclusive before.

So an executor with one thread is let off, unless the work and the task use one field of the function while work is pending. No lock excuses that, as with [statics](one-rule-for-statics.md). Several threads and timers always need the line.
An object that is passed to the work, and that the task goes on using, is not watched. The delay shows it if the task changes the object first. A finer race is a limit, and each pass says so.

## A run owes the moment

At 300 events, a sink that waits for one of its two threads passed all of eight seeds. The manual said to use more events, which is no fix.
Now each executor has up to three targets. Each is owed only once its risk has been seen, so a task that waits for every piece at once owes nothing.

| Seen in some trial | Then some trial must have |
|---|---|
| Its work outlasts a step of the task | Work pending as a barrier comes |
| It has work beside another executor | Both pending at a barrier, or a wait for the latest would look like a wait for both |
| A snapshot leaves its work pending | A crash that drops such work after the checkpoint is complete |

The first alone would not do: work can be pending at a barrier with no crash after it. An executor is known across trials by the class that uses it and the order of first use.
Of three executors, not every pair need meet. Work that `open` hands on owes nothing, since a restore does it again.

## A driver that never returned

MySQL's driver 5.1 hands an endless clean-up loop to an executor as it loads. Run in place, that hung the trial, since only the job's own work was kept from waiting.

| Option | Judged |
|---|---|
| End any library's work that waits | A library's writer thread would die in silence, and a right job would fail for lost rows |
| **End work that waits on a `ReferenceQueue`, and refuse any other endless wait** | Chosen. No reference is cleared in a trial, so that work would never have done more |

## What went wrong

- A refusal inside `take()` did not stop a loop that catches `Exception`. The queue's `unlock` threw over it, since the wait had given the lock up. The next wait is now refused before that.
- Taking the work out with `pool.remove` let a pool that was shut down terminate first, and a scheduled pool then cancelled the work.
- The first version watched fields in `close` too, where a sink closes the connection that its thread uses. That added the hazard to 25 of the faulty sink's 32 seeds, for a race that spoils no checkpoint.
- A wait first ran the oldest work of any executor. A model, testing this, wrote a sink with two threads that waits for only one, and it passed 32 of 32. Now the seed chooses the one executor that goes on. That sink then lost rows in only 2 seeds of 32, which `compare` called inconclusive. One that waits for an idle executor failed 5.
- The same model wrote totals on two one-thread executors in turn, and the job passed with its order proved. For a while two executors with work at once needed the line. That left the sink that waits for both inconclusive, too.
  Now each executor has later steps of its own, so their work does overtake, and a wait for a future runs only that future's executor. Two executors need the line only if their work uses one field of one object.
  The first version of that went by the field's name alone, and stopped a sink with two `Writer` objects that each have a connection. The hook now gets the object.
  A sink that waits only for the thread with its latest row fails 14 of 32 seeds at 20,000 events, and 2 of 32 at 2,000. At 300 it passed all of eight, since a row then seldom comes in the 20 s before a barrier.
  A stall that lasts until the next barrier would not depend on the traffic. It was not built, since it would also run into a job's own time-outs.
- The call that announces a field's use made an empty loop look busy, so a sink that spins on a semaphore in a field never got its receipts. `OutagesIT` hung on it.
- The job's `wait()` with no time-out went straight to the JVM, past the hook that runs pending work.
