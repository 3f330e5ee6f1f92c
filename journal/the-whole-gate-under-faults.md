# The whole gate, on separate machines and under faults

## The question, written before the run

Does a gate of 20,000 full-size trials pass, and keep every promise, when its leader loses power, a site is cut off and a third of its workers are destroyed?

One machine cannot answer that, for three reasons:

- A killed process keeps its unsynced writes. Only a machine that loses power shows that a saved verdict was synced.
- The trials are about 200 core-hours, which is over six hours on 32 cores. A false alarm of one in 10,000 shows only at that size.
- A verdict that one machine saved must replay on another, with another processor.

## The smallest cluster that answers it

The question needs five coordinators in three sites, and enough workers that the gate ends within an hour after a third of them are gone. It does not need the firm's 400.
The trials cost the same on any number of machines, and starting a machine and copying the build to it costs about six minutes of its cores. So 60 workers of 8 cores waste 50 core-hours on the start, where 200 wasted 160.
