# A sink that sends again after a time-out never ended a trial with a slow broker

Status: fixed.

**Found by** a model, testing the sinks. A right sink repeated `send(record).get(5, SECONDS)` until it was answered, and spun until the watchdog came. It passes in 0.7.0.

**Cause.** A slow broker recovers once it is outwaited, but each record counted its wait from zero.

**Fix.** It also recovers once a producer has waited for over 2,000 records in one instant. Adding up all waits would be truer, but a sink that ignores its time-outs would then outwait the broker
within its first few rows, before any kill could show the loss.

**Cost.** Such a trial has 2,000 copies of one row, which is more than a real broker would get.

**Test.** `ConnectionTest`.
