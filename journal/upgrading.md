# Switching releases

**Problem.** Every release refuses the last. Upgrading 20 hosts one by one stopped all decisions for 56 of 69 s, and the old binary then refused its disk. A restart of all hosts at once costs about one slot.

**Choice.** Stage, and switch together at a signed time. [The manual](../docs/upgrading.md) has the rules. Speaking two protocols would mean two round engines for each release, and hosts that judge each other's bytes across them.

| Choice | Other option | Why |
| --- | --- | --- |
| A launcher with a child | `execve`, and a count of starts on disk | Nothing would be left to end a build that hangs, or to restart one without systemd. It costs a second, idle process |
| The launcher is the machine's first release | The newest package's | A build that dies at its start would strand the host at its next boot |
| The header names both releases | Only the new one, as format 3 first had it | A new or restored host must know what to run before the time, and what to go back to |
| The operator names the running release | Take it from the last manifest | After hosts have gone back by themselves the office would name the wrong one, and learn that only after signing |
| A number for the stored format | A flag, "final" | After a flag, nobody could tell a later switch forward from one back |
| Most clocks nearby, or any neighbour that has switched | Each host's own clock, and neighbours that follow | One clock set to next year would switch the whole mesh at once |
| The same | Only a majority of neighbours | A region with one bad time server would stay behind. And a liar could draw out its neighbours alone, which stops voting for 30 s where an early switch costs a slot |
| "Ready" means that every authority has a quorum within reach | The host's own readiness | If the build dies on half the machines, the others are ready and have no quorum. Both halves would stay where they are |
| The same | Any host that goes back takes all with it | One liar could veto a security fix |
| Hosts are asked what they have staged | Reports through `watch` | A healthy mesh floods nothing today. 800 standing reports would cost every host for ever |
| No round opens in the last second | None whose deadline passes the time | With a deadline of 20 s that would hold a shed back for longer than the switch does |

**Measured.** `go test ./e2e -run '^$' -bench Switch -timeout 0`: 300 real hosts of `grid300` on 32 cores of an AMD EPYC, with no delay on the links. 15 authorities of 20 hosts, one agent each, a slot of 2 s. Each host held 1,800 rounds, saved by a twin authority with shorter slots, and no messages. One run:

| | Most slots in a row that a region lost | Regions that lost so many |
| --- | --: | --: |
| no switch | 0 | 15 |
| forward, as a slot begins | 3 | 1 |
| back, in the middle of one | 2 | 14 |
| forward again | 1 | 15 |

That meets the goal of three with nothing to spare. 30 hosts on three busy cores also lost 3, 2 and 1. Why the first switch costs more was not traced. Small ARM machines and slow links were not measured: hashing the binary lies inside the pause.

`packaging/rehearse` passed whole at c5d1889b, in 55 minutes on three shared cores. Its last part brings two machines up on version 4's own package, and takes them to this one with `restart.yml`. They kept their tally, took a manifest and voted again.

**What went wrong.**

- On real hosts a proposal that waited at the switch lost its connection. `Decide` then had to learn the fate of that slot, which needs referees. With three of ten voters out it waited until one came back. The host now answers such proposals before it leaves. A call that arrives in the instant of the close can still wait so.
- With a hung disk, the process before kept the store's lock. Each new one ended at once, so the host gave up a good release and stopped relaying. A launcher's child now takes a held lock for a failing disk.
- The manifest that goes back names the bad build as the one to leave, so hosts that had given it up started it again, with no time limit. If all had, `publish` refused it. Now they stay, and a launcher also gets past an old build that hangs.
- Three power cuts counted as three deaths of the build.

**The simulator** ends one schedule in 50 with two switches: orderly, amid crashes and partitions, or to a flawed build. One costs about a second of CPU. 660 of them broke no promise.

**Limits.** A compromised host can set off a published switch early only for the hosts behind it: see [K37](bugs/K37-one-host-sets-off-a-switch-early.md). No release yet stores a second format, so `--final` changes nothing on a disk.
