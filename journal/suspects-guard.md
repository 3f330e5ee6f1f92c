# Suspects in the guard, and its finds on both Flinks

| Suspect | What was run | Result |
|---|---|---|
| Idleness leaves subtasks with different watermarks at a barrier, and a rescale takes the highest | `SideBySideIT`'s seeded stories, with an idle source and rescales | No on-time event is lost. [The highest was really reached](bugs/drain-saves-fastest-watermark.md), so it stays |
| `check` takes any class named `WatermarkGuard` for the cure | `CalledHazardsTest` | It did. [Fixed](bugs/cure-needs-keyed-stream.md#the-other-cures) |
| A window with a parallelism of its own cannot be guarded | A MiniCluster | Flink refused the job. [Fixed](bugs/own-parallelism-cannot-be-guarded.md) |

The scripts of all seven finds were run again, with a real Kafka broker, on MiniClusters of Flink 1.20.3 and 2.3.0. None lost an event. Two were adapted:

- That for [adding the guard](bugs/adding-guard-empties-open-windows.md) now follows the refusal's advice. Both jobs were refused, and then counted 4,800 of 4,800.
- That for [the lookup](bugs/lookup-cure-still-loses.md) also runs the new cure. All four rescales counted 400 of 400 on each Flink, where the old cure counted 315 on 1.20.3 and 340 on 2.3.0.
  In its first run on 1.20.3, at a load of three times the cores, Flink failed two jobs while stopping them, one with each cure. We did not keep that log, and the second run did not show it.
