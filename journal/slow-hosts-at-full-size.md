# Slow hosts at full size, after the redesign of frames, the loop and junctions

**Question for full-size runs.** With these changes together, does `field-hardware` miss an owed round, which pace of bundles is best, and what fills a hub now?
[Slow time](hub-time.md) on one machine is 20 to 40% too quick, and the prototype itself has only 6% to spare. The scenario names 320 cores.

A second question for the same machines: do the five attacks at a server's speed keep every promise at their full length?

A third: three of forty machines delayed each frame by 20 to 60 ms, even when calm. How many of the misses are theirs? That takes a few spare machines, so that a run can leave out those that lose most time to others.
