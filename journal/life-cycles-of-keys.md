# Life cycles of keys

This is a design for [an open bug](bugs/keys-have-no-life-cycle.md). None of it is built or measured.

## The problem

An order is placed once, filled any number of times, and then closed. A right job keeps one timer for it, and clears its state at the end. Trials place the same order hundreds of times, so that job fails.

## What the spec would say

```yaml
orders:
  key: order
  fields: {kind: [PLACED, FILLED, CLOSED], account: string}
  life: {field: kind, steps: [PLACED, FILLED*, CLOSED?], lasts: 1s..30m, same: [account]}
```

The steps are in the order of event time, and arrivals keep their disorder. That matters, since the common mistake is to ignore an end that arrives before its start.
`same` names the fields that do not change within one life. `workload.keys` would be the number of lives that are open at once.

## Options

| Option | For | Against |
|---|---|---|
| Give a Java generator the key's earlier events | It is the smallest change | Users write code for a common case, and `init` cannot draft it |
| Keep the keys, and let each begin again after its last step | Keys stay few and dense | A trip's id never comes back in production, so the right job above would still fail |
| Drop the events that break the cycle | It needs no new keys | Nearly all events go, and the rest are at the start of the trial |
| **Give each life a key of its own** | It is what production does, and state that is never cleared grows | The number of keys follows the number of events |

## The chosen design

`HistoryDraw` already goes through a changelog once, and keeps nine bytes for each event. A life cycle would do the same in the order of event time. It takes each drawn key for a slot, and gives each event a step and the number of its slot's current life.
The key's value is a function of the slot and that number. The fields in `same` are drawn from the life's first event. The slot decides the partition, so skew is kept.

These parts need care:

- The oracle and the models index their state by a dense key, so the draw must count the lives before they are sized. The key's description needs room for that many.
- A resent or corrupt event must not advance a life. A life whose first event is late or unreadable is a real case, which the contract has to judge.
- Edge cases and aimed events move times and set fields after the draw. They must leave the step alone, and keep a life's events in order. A timer's length should be aimed at through `lasts`.
- Shrinking removes events, and so makes cycles that production never has. It must remove whole lives, or only steps marked `*` or `?`.
- Inputs that share keys need one life that spans them, as with orders in one topic and payments in another.

The first test should draw many seeds, sort each key's events by time, and match them against the steps as a regular expression.
