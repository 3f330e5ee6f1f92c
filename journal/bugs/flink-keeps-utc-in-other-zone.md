# The host's constants stayed in UTC while the job was in another zone

Status: fixed in 0.6.0.

Found by a model, testing the workers. A SQL function that returned a `java.sql.Date` failed in every zone but UTC, and a job that took a constant of Commons Lang for UTC passed.

**Cause.** The host's classes are initialised once for all trials, and so are given UTC. Flink keeps `TimeZone.getDefault()` in a constant. One simulated process had two default zones.

**Fix.** Such an initialiser gets a `ProcessZone`, which forwards to the zone of whichever trial uses it. Setting the fields anew was the other way, but they are static and final, and compiled code keeps their first value.

**Test.** `HostClassesTest.aZoneThatTheHostKeepsInAConstantIsEachTrialsOwn`.

**Left.** A constant that holds `ZoneId.systemDefault()` or the default locale cannot forward. A scan of the class initialisers in both hosts' jars found none that calls the first. Flink's shaded `ObjectMapper` keeps the locale, so one from Flink's own jars has `en_US` in every seed. Calls through other methods were not followed.

The find's script shows the bug on 0.5.0, and not after the fix. With the fix taken out, the test fails.
