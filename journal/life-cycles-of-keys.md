# Life cycles of keys

## The problem

An order is placed once, filled any number of times, and then closed. A right job keeps one timer for it, and clears its state at the end.
Trials placed the same order hundreds of times, so [that job failed 32 of 32 trials](bugs/keys-have-no-life-cycle.md).

## What the spec says

```yaml
life: {field: kind, steps: [PLACED, FILLED*, PAID|CANCELLED?], lasts: 1s..30m, same: [account]}
```

The steps are in the order of event time, and arrivals keep their disorder. That matters, since the common mistake is to ignore an end that arrives before its start.

## Options

Only the last was built. The others were ruled out on paper.

| Option | For | Against |
|---|---|---|
| Give a Java generator the key's earlier events | It is the smallest change | Users write code for a common case, and `init` cannot draft it |
| Keep the keys, and let each begin again after its last step | Keys stay few and dense | A trip's id never comes back in production, so the right job above would still fail |
| Drop the events that break the cycle | It needs no new keys | Nearly all events go, and the rest are at the start of the trial |
| Take each drawn key for a slot that has one life after another | One pass, and skew is kept. This was the first design | A life lasts as long as its slot's gaps. With 2 million events on 200 keys over 2 hours, a gap is about 0.7 s, and no life outlasts a timer of 10 minutes. `lasts` could not be kept |
| Draw lives first, and make the events' times from them | `lasts` is exact, and no life is cut short | Batches, watermark probes, late events and idle partitions all rest on the times that lanes draw. Each would have to be written again |
| **Deal the drawn events out to lives** | No time changes, so every edge case stays. Lengths are drawn | It sorts the input once, and the last lives are cut short |

## How it works

`LifeDraw` sorts an input's events by time. The earliest free event begins a life, which draws its steps and a length, and takes the free events nearest to the times that it wants.
Five bytes are kept for each event: its step, and the last earlier event that its life cannot do without. That link serves twice. It leads to the life's first event, and it tells the shrinker what an event needs.

- **The key is the serial number of the life's first event.** The first design counted the lives before the oracle was sized. A bound needs no count: `Spec.mostKeys` is the number of events. The price is that a stated range needs as many values as there are events.
- **`of` and `same` are one mechanism.** Both copy from the first event, which is drawn again. So a life with an id costs no keys, and a job that groups by account keeps its skew.
- **The promise is a prefix.** With `[START, END]` and an odd number of events, no dealing completes every life. When a life finds no event, it must either outlast `lasts` or lack its end. The first would fail a right job whose clean-up timer relies on `lasts`. The second is what every job meets when it stops. So lives are cut short, and a step that no life reaches bars a pass.
- **Unreadable, resent and far-ahead records are lives of one event,** so no life depends on a record that a job may not see.
- **Limits are hit by choice, and not by moving times.** At 20,000 events in 2 hours, one start in 360 has an event exactly 10 minutes later. The draw looks that up for each start until it has eight, and the same for 1 ms more and less.
- **The aiming leaves alone what a life decides:** the time, the key, the step and the fields in `same`. Letting it change a `same` field for a whole life was dropped, since it works out a total from one changed event, and would claim a boundary that the trial does not have.

## Lives in two topics

One list of steps over several inputs was ruled out. Each input has its number of events before any is dealt, so a payment that no life wants would be left over, and no event can be dropped.
So each input has lives of its own, and `after` ties each to one earlier life of the other input. The same lengths and exact limits serve, looking backwards.
A life that finds none gets a key that the other input lacks, which a job that starts in mid-stream meets too. The default shares give the follower three lives for every four at most, to keep those rare.
Only the two first events are in order. That an order closes only after its payment cannot be said.

## What went wrong

- `[START, END?]`, as the first design spelled it, is not valid to SnakeYAML, which follows YAML 1.1 there. The reader now hides such question marks from the library.
- Setting the input's disorder to 0, as a changelog does to keep its times, also gave the rehearsal of a model the wrong watermarks. The knob for times asks `mayMove` instead.
- A SQL script implies a range of 1,001 values for an integer key, and symbols for a column that it tests, so every script with a life was refused. Both are now left to the life.
- The picker of a failure's events went through the log once, backwards. An end that arrives first needs a later record, so it now follows the needs until none is left.

## Results

The job of the bug's page passes 16 of 16 trials of 3,000 events. Its twin that ignores an early end fails 16 of 16, and shrinks to 2 events with no fault.

What it costs at 2 million events of four fields, in CPU time on a busy machine, over three seeds:

| Input | To set a trial up | To make all events once |
|---|---|---|
| Drawn | 5 to 8 ms | 75 to 109 ms |
| With a life and one field in `same` | 674 to 725 ms | 617 to 644 ms |
| From [a sample](samples.md) | 505 to 571 ms | 97 to 128 ms |

Neither has been profiled. A field in `same` draws its life's first event again for each later one.
