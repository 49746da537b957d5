# CI on eight cores

**The problem.** The checks were written for 32 cores, where they took 23 minutes and about 33,000 s of processor time. CI now has 8 cores and 90 minutes.

| Option | Verdict |
| --- | --- |
| Everything, as it was | At best 70 minutes. Each wide run needs more than 8 cores in real time, and starved hosts break its promises |
| Fewer schedules, nights or planted bugs | That would loosen the checks |
| **The wide runs only on 32 cores, and the two heaviest steps in turn** | Every other check is unchanged |

Processor time on these 8 cores, in seconds: `check-long` 3,922, `check-actuator` 1,909, the linters 858, `tests` 488, `check-model` 464 and `check-month` 299.

**What failed.** The console's tests run real hosts on the real clock. Beside the rest of `check-race` they were starved, and their rounds failed. They now come first for a processor, and run half as many at once as there are cores.

**The question for a machine of 32 cores.** Do both wide runs pass on this round's fixes, and do fresh schedules, nights and played meshes, in numbers that 8 cores cannot give, find anything?

## Fresh nights and schedules on 32 cores

The question: do 10,000 fresh nights and 100,000 fresh schedules still break a promise? Eight cores would need three and a half hours for them, so they run on one machine of 32.
An earlier such run had 2,000 nights and 30,000 schedules, of which 13 and 3 failed. Both wide runs passed there.
