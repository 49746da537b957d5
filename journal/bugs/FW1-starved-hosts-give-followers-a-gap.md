# FW1: on starved hosts, followers are told of a gap where slots were closed late

State: open

Known issue (Reading history): After minutes of overload, failed rounds can be closed so late that a follower is told of a gap. Read those slots with `qmesh decisions`.

Found by `.ci/check-wide-1` with seed 1, beside the other steps, at a load of 290 on 32 cores. Of 945 rounds that were opened, 355 failed, and some stayed overdue for two minutes.
Eight of 38,885 cases of `followed-once` broke. Those that it printed are gaps over three slots of the intruder's authority. 32 more were excused, which is over the share that it allows.

It is not traced. The build before opened 2,227 rounds there, of which 112 failed, but on another machine. Closers have since been [made to give way to slow rounds](../closing-share.md), which is the first suspect.
