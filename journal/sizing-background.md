# What `plan` counts beside rounds

## The problem

`plan` priced only rounds and messages. For a star with a period of 20 s it asked for 2 kbit/s, and the idle line took 10. It gave a voter 10 KiB a round, and the disk took five times that.

## Idle links

Real hosts ran in network namespaces, on lines of 3 ms, with no rounds. These are IP bytes a second over 80 s, in the busier direction.

| Mesh | Seen | Formula |
| --- | --- | --- |
| chain of 6 | 626 to 675 | 1,150 |
| star of 7; of 21 | 1,187 to 1,258; 1,730 to 2,287 | 1,770; 2,980 |
| 6 hosts, all linked | 1,258 to 1,382 | 2,400 |
| ring of 5; 12; 24 | 1,232; 3,287; 4,913 | 2,540; 3,960; 5,750 |
| `grid30.csv` | 724 to 3,155 | 1,900 to 5,500 |

The first guess was one figure for every link. The rings refuted it: a host's two neighbours compare its log the long way round, so each link carries the heads of all other hosts.
The formula therefore counts those paths, and the links of the busier end. Its roots are a fitted upper envelope, and no derivation. The worst fit is a link of `grid30` that took 2,882 for about 2,800, which the planning margin of a fifth covers. Beyond 30 hosts it is an extrapolation.
A test holds it against real hosts on the fake clock. Searching the whole graph for each path took `plan` from 1.1 to 10.8 s on 8,387 hosts, and stopping at the last partner to 1.5 s.

## Disks

Each host's folder was ext4 with blocks of 4 KiB on a loop device, whose written sectors were counted. Bytes a second:

| Load | Opener, or sender | Voter, or receiver | Relay |
| --- | --- | --- | --- |
| idle | 6,645 | 6,690 | 5,279 |
| a round every 10 s; 2 s; 0.5 s | 12,372; 30,234; 107,077 | 13,138; 24,583; 84,280 | 6,408; 8,759; 12,158 |
| 1; 10; 50 messages a second | 29,176; 156,767; 346,685 | 13,906; 21,653; 19,816 | as idle |
| about 430; 4,500 | 498,008; 1,279,569 | 20,861; 20,709 | as idle |

A sync costs a sender 23 KiB, and it made about 24 a second at most. That was one sending agent, on a busy machine. A reader that stores its cursor, and many senders, were not measured.
The old price of a message, 30 bytes, was true only of a relay. `plan` cannot tell who sends, so it prices every host as a sender.

## Catching up

This is arithmetic, and was not measured: 450 bytes a round and half a byte an agent, for the host that keeps most. Each link gets room for four times that.
Room to copy a day within an hour would be 24 times, and would double the need of a small mesh for a rare event. So `plan` prints that time instead, at the three quarters of a link that [copying may fill](catching-up.md).

## Files

A link that is listed twice counted with its best figures, which approved a radio's slow return direction. It now counts with its worst, and a note says so.
`a,b` above rows that name the hosts `a` and `b` cannot be told from a link. It stays the header, with a note.
