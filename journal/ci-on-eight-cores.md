# CI on eight cores

**The problem.** The checks were written for 32 cores, where they took 23 minutes and about 33,000 s of processor time. CI now has 8 cores and 90 minutes.

| Option | Verdict |
| --- | --- |
| Everything, as it was | At best 70 minutes. Each wide run needs more than 8 cores in real time, and starved hosts break its promises |
| Fewer schedules, nights or planted bugs | That would loosen the checks |
| **The wide runs only on 32 cores, and the two heaviest steps in turn** | Every other check is unchanged |

Processor time on these 8 cores, in seconds: `check-long` 3,922, `check-actuator` 1,909, the linters 858, `tests` 488, `check-model` 464 and `check-month` 299.

**What failed.** The console's tests run real hosts on the real clock. Beside the rest of `check-race` they were starved, and their rounds failed. They now come first for a processor, and run half as many at once as there are cores.

That was half a cure: the rest went to a niceness of 19, and some of it has real hosts too. One such test [failed on another machine](bugs/ZS17-ci-starves-tests-on-the-real-clock.md).
So we listed the tests on the real clock, and what runs beside each.

| On the real clock | Before | Now |
| --- | --- | --- |
| The test of an agent's share, under the race detector | One thread, shared with three tests on the fake clock, at a niceness of 19 | A process of its own with all threads, at 0 |
| The console's tests there | At 5, beside the other builds of that step | At 0, after one build for all |
| Hosts, sockets and Modbus timeouts of 500 ms in that step's other packages | At 19, eight packages at once | At 0, four at once, after the console's. The store's, the gateway's and the other untimed tests stay at 19 |
| `tests` | At 5 | At 0. It has two threads |
| `check-dnp3` and `check-gateway-files` | At 10, as any step that the pool does not list. The load was 70 to 87 | At 0 |
| `check-slow` | Eight packages at once, beside `check-drawn` at 3 | Four at once. `check-drawn` is simulated, so it starts early at 10 |
| The fuzzer, which takes 10 s on one input for a hang | At 10, beside `check-slow` | After it |
| The tests that catch planted bugs | Go's limit of 10 minutes, at idle priority | 30 minutes, or 60 for a named story and the sound build. A timeout never counted as a catch |

**Time.** The cores are full for most of the run, so only less work and a fuller end can shorten it. Planted bugs ended last, four at a time, and each build is mostly a chain of packages. Now as many run as there are cores.
These are two builds each of one planted bug, on a busy machine:

| Build | s of processor time |
| --- | --- |
| As it was | 20.7 and 23.4 |
| `GOGC=400` | 20.6 and 18.8 |
| That, and no DWARF from the compiler. Chosen | 16.6 and 16.7 |
| That, and two threads | 18.1 and 14.9 |

`check-race` no longer vets, since `lint-go` does, and no file is built only for the race detector.

**The question for a machine of 32 cores.** Do both wide runs pass on this round's fixes, and do fresh schedules, nights and played meshes, in numbers that 8 cores cannot give, find anything?

## Fresh nights and schedules on 32 cores

The question: do 10,000 fresh nights and 100,000 fresh schedules still break a promise? Eight cores would need three and a half hours for them, so they run on one machine of 32.
An earlier such run had 2,000 nights and 30,000 schedules, of which 13 and 3 failed. Both wide runs passed there.
