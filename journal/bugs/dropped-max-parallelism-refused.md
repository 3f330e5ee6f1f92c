# A release that no longer set a maximum parallelism was refused

Status: fixed in 0.6.0.

Suspected by a model, reading the code, and shown by another. The older version sets 50, and the newer one nothing. Flink restores that, and the run was refused.

**Cause.** Each version got Flink's default if it set none, and then the versions had to agree. Flink uses the default only if there is no state. The same mistake refused a release whose higher parallelism gave another default.

**Fix.** A version that sets none takes the older version's (`KeyGroups`). It is still refused if it sets another, or has more tasks than that.

**Left.** The newer version has that number in every trial, also in one that starts in it.

**Tests.** `VersionsApartIT`, which fails without the fix, and `UpgradeFidelityIT.aMaximumParallelismMayBeDropped` on a MiniCluster.
