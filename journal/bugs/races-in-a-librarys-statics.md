# A race on a known library's static field passes

Status: open.

Found by a model, reading the code. Only the static fields of the job's own classes are watched. Timers' calls that overlap under asynchronous state are not modelled either.

**Why it is open.** Libraries have many benign races on caches, so watching them would stop most right jobs. That has not been tried.

**Test.** `StaticIdiomsTest`, expected to fail. The timers' case has not been reproduced.
