# The outside check

The lab and the hosts were written from the same understanding, so they could agree on a mistake. `blackbox/` was written
from the manual, the API's definitions and `--help` alone. [docs/promises.md](../docs/promises.md) has its checks and latest results.

## What it found

No run has broken a safety check. The faults that it found in the product were in progress: of reads, of messages, and of rounds when CPU is far too short.

| Run | Finding | What followed |
| --- | --- | --- |
| One machine, 32 hosts, `bd20101` | An opener saved a tally, and a one-way partition muted its machine before the record left. 18 of 24 voters could reach each other, yet said `overdue` for 4.1 s after the deadline. 8 of 1,561 reads failed `readable` | `16a80e3` has a closer retry round dead relays after about 0.5 s, not 1.5 s. The next run, with the same plan, kept every check |
| 11 machines, 220 hosts, `16a80e3` | Hosts outside an electorate asked for saved slots 1.5 to 5 s after one or two machines fell silent. 3 of 22,779 reads gave up after 4 s. One said `open`, 4.6 s past the slot's deadline | `fefa07f` asks another holder every 400 ms, and says `catching up` past the deadline. The next run, with the same plan, kept every check: 22,537 of 22,537 reads |
| 11 machines, 220 hosts, `f057602` | 4,272 of 596,192 messages between healthy, joined hosts were not consumed. 7 streams stopped 1 to 2 s after the receiver's host restarted and logged `ignoring bad mail records`, until its next restart. In 1 more the sender's host restarted, and got no `consumed` for 145 s. 2 streams took over 6 s to find a path round 5 cut-off machines. The same plan had shown none of this on `16a80e3` or `fefa07f`, nor did one machine on `f057602` | `34d4186` had sealed an acknowledgement in the buffer that held the packet being read, and `3c21cdc` takes it back. With the same plan, that kept every check: 598,068 of 598,068 messages. The 2 slow streams were never traced, so it is not shown that they had the same cause |
| 11 machines, 220 hosts, `f4c4420`, which is that change with a second buffer | No stream wedged. But in the same partition one stream stalled for 6.7 s, and 8 of 590,544 messages expired. One machine kept every check | The change is out again, so the hosts' code is that of `3c21cdc`. [Searches](searches.md) has the trade, and the test for the overwritten packet |
| One core, 32 hosts, `f55750b` | 9 of 40,607 messages expired beside a healthy path: one stream stalled for 6 s as a partition began. Every timeout had been lengthened by eight times the ease. The hosts of `70b0388`, which have no ease, lost none there, but saved 1 of 120 winnable rounds late | In a simulated diamond at full ease, leaving a dead relay took 5.95 s, against 0.4 s without. `4bad5f2` makes it 3.2 s. The next run, with the same plan, kept every check. On 32 cores, 224 hosts had kept every check on `f55750b` |
| One core, 64 hosts, `f55750b` | Almost no round was saved, and `all-rounds-end` failed, which is not marked as timed: 27 of 160 slots were still open 45 s after the load. With the hosts of `70b0388`, 19 of 158 were | Open. It is a backlog: in a build of the check that waited longer, all slots had closed within 54 s. The core stays full meanwhile, and the check's own listings share it. The limit stays at 45 s |

Our guess at the cause of the 4.1 s was that the closer's role walks through dead neighbours in manifest order. It was wrong: the order was already scattered.

The stalled streams showed only on separate machines. The run on one machine passed on the same commit, so CI would not have caught them.

## Choices

- **Agents on a machine of their own**, over the API's TLS port. A loss of power takes every process on a machine, and an agent that
  dies with its host cannot say what it had been told. The price is that agents never fail with their hosts, as real ones would.
  It also gives the record one clock, which no fault moves.
- **Progress is judged from the faults and the graph.** A host is out from the start of its machine's fault until 10 s after its
  end, and intruders are always out. If the rest still join an opener to a quorum, its round must be saved, even in the middle
  of a fault. That judged 914 of 1,333 rounds in the first run on separate machines. The times were set before the first run.
- **An undecided tally is not always progress.** A mesh that called every vote late would have kept every check, until `winner-found` was added. No run has failed it.
- **Standbys know only what their own host tells them.** A central scheduler would never have both sides of a partition propose.
- **Three connections to each host**, for rounds, messages and reads. On one, steady sends would uncover a dead connection for a
  follower that could not have noticed it by itself.
- **The Go test leaves out the timed checks**, since it shares its CPU with other packages' tests. `.ci/check-blackbox` runs alone, with all.

## Faults in the check itself

Its proxies must know which host is calling, and TLS hides that, so they look up who owns the caller's socket.

1. At first they read `/proc/net/tcp` for each connection. In one run, pinned to two cores of a machine with a load of 950, links
   took over 40 s to come back after all hosts were killed, with handshakes timing out. We did not prove that the lookup was the cause.
2. `netlink.SocketGet` matched 237 sockets for one address pair, so no host got a link and the run failed at its start.
3. They now filter one netlink dump themselves. The same test then took 56 s, where it had taken 107 s, though no longer pinned.

A run that waited in vain for a tally used to throw its record away. It still fails, but the record is now judged.

Disks were replaced by cutting a machine's power, and then deleting its hosts' folders or restoring an earlier copy. No machine was swapped for another.
