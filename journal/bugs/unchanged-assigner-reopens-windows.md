# A formatter or a metric in an assigner turned the guard off

Status: fixed.

**Found by** a model, testing the guard on real Flink. A supplier made an assigner that held a `DateTimeFormatter` or a counter. Each deployment of the same jar reopened a window that the guard of 0.7.0 kept shut.

**Cause.** The new digest serialized each held object, and took one that is not serializable for unreadable.

**Fix.** A formatter counts by its pattern and zone, and a metric not at all. Skipping every such object would hide a changed setting, and so drop events.

**Cost.** Any other such object still leaves the assigner unreadable, which the guard logs. [Held options count whole](unread-option-reopens-windows.md).

**Test.** `StampsTest`.
