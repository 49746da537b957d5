Replaced in part by [mail-credit.md](mail-credit.md): probes, trials and their budgets are gone.

# Finding an honest path for a flow

**Problem.** `rings.toml` broke M2 in half of its runs. A change for it (f4c4420) was taken out, because the outside check then saw a flow take 6.7 s to get
round a partition: see [searches](searches.md). A test of routes on rings had been loosened too.

## Both faults, in the simulator

`reroute_test.go` draws flows of four messages a second between random hosts, and times each flow's slowest message. On `rings.csv`, 8 relays pass floods and drop
routed mail. On `grid118`, 30 hosts are cut off, and the flows to them use up the budget for searches. Each row is the same 32 draws, with 1,114 and 2,047 flows that keep an honest path.

    go test ./internal/protocol/mail/mailbox -run 'CrossRings|RoundAPartition' -mesh-seeds 32 -v

| Design | Rings: flows over 5 s | Slowest, s | Partition: flows over 5 s | Slowest, s |
| --- | --: | --: | --: | --: |
| As it was (de29cd9) | 171 | over 12 | 40 | over 8 |
| Longer waits for longer paths (f4c4420) | 164 | over 12 | 59 | over 8 |
| Tries with copies by suspicion, and probes as plain evidence (eeec4a2) | 78 | 11.5 | 9 | over 8 |
| The last row, without probes | 28 | 9.2 | 1 | 5.6 |
| The last row, without copies | 15 | 8.0 | 4 | 6.7 |
| **Guessed copies, and probes with verdicts** (b85ba4c) | 7 | 6.0 | 0 | 4.7 |

So the choice had been between two poor builds. Both were slow after a partition, f4c4420 somewhat more often, and it did little for rings with eight droppers. Both depended on searches, whose
trails mislead in one case and whose budget is gone in the other. In the partition, one flow made twelve tries in 7 s and got no turn to search.

## The design

**Waiting is not judging.** The old channel judged a path by its timeout, so it had to choose between waiting long for slow paths and moving on fast from dead ones. Now every
copy of a try gets its own answer, which settles the flow whenever it comes. The timeout only sets the pace, and stays short.

**Locating a dropper.** A loss on 45 hops says almost nothing about any one relay.

| Option | |
| --- | --- |
| Route the packet on the searches' port, which the lab's droppers pass | It would beat our own intruder and no other |
| Relays report afterwards which packets they saw | Hidden from the dropper, but needs memory in every relay, and nested MACs so that it cannot frame a link further on. Not built |
| **Sealed probes to relays on the path, through their own channels** | Look like mail, need nothing new in a relay, and find the first fault in one round trip. A dropper that knows its victim's destination passes them |
| **Copies by several paths** | Real packets, so nothing can pass them and not the flow. Each failure teaches little |

Each covers the other's blind spot, and the table shows that either alone is worse, so both stay.

**Copies by suspicion failed.** The first copies took the most trusted path, supposing the ones before had failed. We ran the loosened test of routes, in its strict form, on 40 seeds, with relays that pass floods and probes:

| Destinations with no route after 30 tries | `rings`, of 1,000 | `grid118` with 20 droppers, of 809 |
| --- | --: | --: |
| One path a try (de29cd9) | 21 | 104 |
| Three copies by suspicion (eeec4a2) | 13 | 107 |
| Three copies by guesses | 0 | 4 |

Four times the paths bought nothing, so the choice of paths was at fault. Suspicion keeps odds for each relay apart. After some losses it is sure of the narrow places that all paths share, those then explain every
loss, and it stops learning. It lacks the one fact that matters: some path is honest. A guess draws a set of culprits that explains every failure and leaves a path open. Eight settings of its weights
all left 2 to 6 misses, so it keeps plain ones. It is 61ab0ca that removed the copies by suspicion.

**Probes as plain evidence failed too.** Traces showed a sender going back to a stretch that probes had just found silent. Each lost try and copy had also raised the odds of some 50 sound relays, which drowned the verdict. Now a
verdict replaces the blame on its path, an answer clears what it crossed, and copies blame nobody.

**Searches carry the backlog.** A search had to wait in proportion to its size, so a backlog that grew waited ever longer. It now pays afterwards. The ceiling is what relays allow one origin, 4 KiB a second with the answers.

## Holes in the first version

| Hole | Mended by |
| --- | --- |
| A late echo of a packet from before the attack ended the search for a path | Only an answer along the same path does |
| Any host could send answers unasked, with any round trip, and so clear or slander relays | Only answers to recent questions count, by the asker's clock (454fe28) |
| Relays that pass any packet after a pause pass every try, and a flow went back and forth between two of them for ever | Failed paths outlast a brief recovery (b85ba4c) |
| A slow honest path is always late, so each review left it for a dropper | Going straight back, and holding on four times as long each time |

We also tried holding back the searches of a host that has only statuses to send. Rings saw 7% fewer floods, but after a partition the slowest flow went from 2.9 to 4.2 s: those searches show the sender a way.

## What is left

The 7 flows over 5 s have paths with round trips of about a second, and the ones that we traced met several droppers in turn. None took 10 s. Of 971 flows past relays that know their victims, one took 5.8 s; dropping one way, half, or all but small packets, or forging
trails, held none up for 5 s.

## Trials, and what could go

A flow used to leave a working path for one that only looked better, and a dropper there cost it a timeout and two slow round trips. Now it sends a trial packet first, and moves when that is answered (6632853).
The same trial tells whether a detour from a queue has room.

We wanted a single way to locate faults, and switched the others off in turn. `CrossRings`, 12 draws; differences of two or three flows are noise.

| Without | Flows over 5 s | Mean of each draw's slowest, s | |
| --- | --: | --: | --- |
| nothing | 1 | 2.6 | |
| probes | 5 | 3.0 | kept; the first table on this page agrees |
| probes, with six copies | 5 | 2.9 | |
| early probes, and moving on at their verdict | 4 | 3.1 | kept |
| guesses | 8 | 3.0 | kept; the test of routes fails |
| a guess as the main path, and going back to the most trusted every third try | 2 | 2.8 | the first is kept, for relays that pass only tries; the second is removed |
| four special waits between searches | 3 | 2.7 | three removed. The first search's random wait stays, for meshes larger than these |

So suspicion is the one record, but it still has two aids. Removing either would let more messages expire beside an honest path.
