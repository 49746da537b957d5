# TM1: a simulated crash takes back writes that are minutes old, and a consumed message gets a gap

State: open

**Found by** the simulator, in seed 2200076252 of 76b96604.

**How it shows.** Four brief messages are consumed, and everyone forgets their sessions. The receiver's host crashes 131 s after the confirms, finds the messages on its disk, and gives a gap for each.

**Cause.** The fault is the simulated disk's. It keeps a write open to a crash until somebody syncs, and here it took back the confirms. `core.Disk` promises that such writes reach the disk within seconds, and the real store syncs them after 2 s.

**Not built.** A second such timer in the mailbox, which would do nothing on a real host. The simulated disk is unchanged too, so it still reports such schedules.

**Test.** `qmesh-lab simulate --from 2200076252 --count 1` is an expected failure.
