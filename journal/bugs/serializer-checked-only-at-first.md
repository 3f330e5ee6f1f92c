# A serializer that went wrong only later in a trial passed

Status: fixed in 0.6.0.

Suspected by a model, reading the code, and shown by another. A state's serializer whose `copy` is shallow once a count passes 600 passed on the heap, where a snapshot then holds later updates.

**Cause.** Only a task's first 512 uses were checked, and only 512 values of an operator's state.

**Fix.** Every use is checked. A large value would make that slow, so after the first 512 a value of n KiB is checked at one use in n. All of an operator's state is checked at each checkpoint.

**Test.** `TaskManagerRulesIT.aSerializerThatGoesWrongLateIsNamed`, which fails without the fix. The change for operator state has no test of its own.

**Cost.** A job with a serializer of its own pays a copy and two serializations at each use of that state. Other jobs pay nothing. This was not timed.
