# Slow time

**Problem.** What a flood costs shows only at full size, and 800 hosts need about 150 cores.

**Choice.** `qmesh-lab run --dilate N` slows Go's own clock in every process of a run, and makes work, links and syncs take N times as long too.
