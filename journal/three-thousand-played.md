# 3,000 hosts on one machine

**The question.** Does `large-utility` fit `qmesh-lab play`, and what breaks at that size? All figures are single runs, without messages. No play on this page was taken to its verdict; [a later one](storms.md) was.

## Making it fit

| Build | Live heap | After, in played time |
| --- | --- | --- |
| Each host builds the graph whenever it needs it | 3.8 GB, and a fifth of the time in `Body.Graph` | the first seconds |
| One graph for each manifest | 23.6 GB, of which logs 5.0, announcements 4 and bodies of floods 4 | 20 s |
| and logs of 6 s in a mesh of over 1,000 hosts | at most 13 to 21 GB, and 25 in a storm | 26 s |

A played second takes 20 to 50 s when calm, and 100 s in a storm. So the whole scenario would need an hour or two, and `GOMEMLIMIT=31GiB`.
Each host's `History.Log` for every authority is 0.7 GB in all, or 240 kB on a real host. It was left as it is.

## A start of all hosts

All hosts say that they are ready after 2 s. Every announcement reaches every host, ahead of rounds: 0.75 MB to the mean host in 8 s, against 0.15 at 800 hosts.
One copy of each is 0.45 MB, which takes a 256 kbit/s link 14 s at least. Some were still arriving after 26 s.
They now get a quarter of a slow link, and a bulletin hashes only its authorities' members, so that no far start holds it up. A spur has them all after about a minute, and asks for any that it needs sooner.

Thirty real hosts with the manifest of 3,000 each took about a second of CPU to start, and 60 to 79 MB at their peak. The manifest has 1.9 MB, and takes 5.7 MB once read.
`draft` took 5.5 s, `sign` 4.5 s and `plan` 9 s. A lab needs 6 s on three cores to make the keys. Dealt to 60 machines, the hosts' calm load is within 1.3 times the median machine's.
No real run of 3,000 hosts was made.

## What a large manifest costs a real host

A lone host of six or seven authorities peaked at 70 MB, against 46 with the manifest of 800. It kept the keys of all 150 electorates, only to hash a list of their hosts. Without those it is 58 against 45.
**That is 1.3 times, and the goal is 1.25.** What is left is the manifest, twice over for the collector.

| At 3,000 hosts | |
| --- | --- |
| A second manifest, along six real hosts at a server's speed | 45 ms a hop, and 0.25 s of CPU each. The mesh is over 40 hops wide |
| A switch of release, simulated with ten authorities of 60, links' rates and no price for work | The check before it took 9 s. All hosts switched together, 12 rounds were lost, and none had gone back after 58 s |
| `status` on a lone host | 3.8 s for the first look; under 45 lines |
| The console's map | 0.9 s to lay out, and 17 ms a frame |

## 8,387 hosts, on paper

A region of `regions-8387` is no larger than one at 1,951 hosts, so calm rounds should cost the same. These grow, in the order in which they would break:

1. **Wide floods.** Each crosses 2.8 times as many hosts as at 3,000, and the same share of droppers causes 2.8 times as many. Busy relays bound their replies, but not the 20 to 50 calls a second. A ring of ten hearts must come back.
2. **Lying openers.** Each may flood 6 KiB a second everywhere. If 3% of the hosts collude, some 40 of them open, which fills every link of 2 Mbit/s. They need one share together, as replies have.
3. **Each manifest.** A host works out the rings of all authorities: 1.2 s at a server's speed, and 6 s on a slow host.
4. **Memory,** about 100 MB, and **announcements,** for which a 256 kbit/s spur needs nearly three minutes.

## A calm mesh falls into a storm

With no attack and no loss, on slow hosts. Rounds begin 10 s after the start, and there are 150 in each 2 s.

| Seconds after the start | Lists; wide ones | Calls that order wide floods | Round bytes a host, kB/s | Busiest loop |
| --- | --- | --: | --: | --: |
| 10 to 12 | 2; 0 | 0 | 27 | 0.77 |
| 14 to 16 | 5; 0 | 0 | 55 | 0.96 |
| 18 to 20 | 5; 1 | 10 | 77 | 0.98 |
| 22 to 24 | 11; 5 | 13 | 81 | 0.98 |
| 24 to 26 | 33; 10 | 17 | 118 | 0.99 |
| 26 to 28 | 94; 37 | 19 | | |

At first each list misses 5 to 15 voters. From 24 s on the median one misses 61 and then 96, as a full hub would cause. An earlier build fell in at 18 s, and reached 781 kB/s.
The same load on 800 hosts saved every round, with a p99 of 643 ms, though its hubs' loops were 0.7 busy too.

Regional electorates overlap, so a hub relays and votes for dozens of authorities. `plan` gives the busiest 0.95 of a slow core when calm, and refuses it.
[Storms](storms.md) has the causes, and what was done.
