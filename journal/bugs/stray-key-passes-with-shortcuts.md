# A key that reached the wrong task passed in seeds with shortcuts

Status: fixed in 0.6.0.

Suspected by a model, reading the code, and shown by another. A job that calls `reinterpretAsKeyedStream` on records which are not spread by that key throws on Flink: "is not in KeyGroupRange". It did so in one seed of 16, and passed in the others. A run of the default size still failed, unless the key was rare.

**Cause.** The storage built for simulation took any key.

**Fix.** It finds the key's group, and throws Flink's own exception.

**Test.** `TaskManagerRulesIT.aKeyOfAnotherTaskThrowsWithShortcutsToo`, which fails without the fix.

**Cost.** One hash of the key for each record and timer. This was not timed.
