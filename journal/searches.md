# Flooded searches for messages

## The problem

A sender whose paths keep failing needs any honest path that exists. A probe cannot find one, since a relay can pass
probes and drop the rest. So a search floods the sender's real packet, and the answer floods back.

## Budgets

At first each host had its own budget: 16 searches, and then one in 400 ms. In the simulator on `slow-links.toml`,
congestion from four flooding hosts made nearly every flow time out. The mesh then made 500 to 1,000 searches a second,
and 22,000 messages were waiting after 14 s.

| Change | Messages waiting 14 s into the attack | p99 then |
| --- | --- | --- |
| None | 22,439 | 10.8 s |
| No searches at all | 5,375 | 6.9 s |
| No searches, and the attackers' flood allowance cut to a quarter | 268 | 0.3 s |

So searches made it four times worse, but the cause was the allowance, which the relay then lowered. For searches, a
budget for each host is the wrong shape: their cost falls on the whole mesh, and everyone wants one at the same moment.
Every host sees the others' searches go by, so each now waits 50 ms for every one that it has lately seen, counting at
most four from one host (daace7e). With both changes, and the relay's later ones, the same attack caused 37 searches in its first 2 s.

Under CPU overload, min-cost flows for lost paths took 16% of all CPU in one profile. Flows and new paths now have budgets too.

## What a trail may teach

We first counted a search's trail as evidence for its relays. A relay that passes floods and drops the rest then
cleared itself with each search. A trail is now only the next path to try.

Even so, on `rings.csv` with eight such relays, one destination of 25 was never reached by a routed packet in 300
tries, although an honest path existed. A loss on so long a path says very little about any one relay, there are
very many paths, and suspicion fades. We had meant the test to demand a route. It demands one in every other case, and in this
one that floods keep answers coming. Locating such relays would need acknowledgements from the middle of a path that
cannot be told from real traffic.

On real hosts, `rings.toml` shows the cost. No owed round was missed in three runs, but one flow took up to 9.6 s, and in two
of the runs 1 and 12 of its messages were reported undeliverable at their 10 s expiry, with an honest path there. Repeating an
answered search within a second (ca21054) did not cure it. The lab's droppers pass searches, so every trail to that host misleads.

## The honest path was found, and thrown away

That explanation was only part of it. The debug log of `rings.toml` showed a sender trying a detour of over 50 hops with no dropper on it, and
counting it lost. A simulated mesh with three short ways that pass only searches, and one honest way of 22 hops, did the same
for all of 30 s. There were four causes, all in the channel:

| Cause | The change (34d4186) |
| --- | --- |
| A new path got the timeout of the old, however much longer it was | The wait grows with the length |
| A search through the droppers overtook the packets on the detour, and its answer "showed" them to be lost | A search says nothing about the path in use |
| The packet that then came by the detour was a repeat, and got no answer | It gets its own, which credits the path however late |
| A search carried one segment, often one message, so a flow of a few a second fell behind | A repeat bundles the next segments |

The first, the third for the newest packet only, and the fourth did not make the simulated flow settle. With all four its last search came after 2.9 s.
A flow of eight messages a second with nothing but searches lost its seventh message to expiry before, and then lost none.

| `rings.toml` on real hosts | Runs | Runs with messages undeliverable | Longest stall |
| --- | --- | --- | --- |
| before, with the three runs above | 6 | 3 | 4.6 to 9.6 s |
| after | 6 | 0 | 4.6 to 6.1 s |

Stalls of some seconds remained. Most of these runs shared the machine with jobs that held up to half of its cores, and
rounds suffered in both builds: owed rounds were late in two of three runs before (one each), and in two of six after (three and five). One more run after had
an undecided tally that should have been a yes. All began with the second set of droppers. The links carried the same bytes in both builds.
The one run after with half of the cores idle met every goal.

Every run of `silent-relays.toml`, in which rounds fail in either build once the machine runs out of cores:

| Build | Cores idle | Owed rounds missed | `recover_ms` | Exit |
| --- | --- | --: | --: | --: |
| before | 0 to 20% | 57, and messages expired | 13,546 | 1 |
| before | 26 to 66% | 0 | 1,013 | 0 |
| after | not recorded; load average 160 | 57, and a wrongly undecided tally | 3,471 | 1 |
| after | 11 to 26% | 2, and a wrongly undecided tally | 1,925 | 1 |
| after | 13 to 55% | 2 | 1,198 | 1 |
| after | 30 to 62% | 0 | 905 | 0 |

## The change was taken back, twice

It corrupted mail. A channel opens and seals packets in one scratch buffer. The new answer to an overtaken packet was sealed
before that packet's data had been taken, and overwrote its first bytes. The unit tests, the simulator and six runs of `rings.toml`
all passed. `growth.toml` did not: of 94 million messages, 4 arrived altered and 4 were lost, and many channels wedged on a
record that no longer parsed. The outside check found the wedged channels in the same minutes, after restarts.

The cause was found by reading, so 3c21cdc first went back to the code that had passed. Reproducing it took three tries. Overtaking alone
does no harm, since an answer is only a header, and usually overwrites nothing but the packet's own header. A sender that had just restarted made its
header shorter, but only until it had something to echo. What works is one lost segment, after which the map of segments that came early makes the answer
longer by a byte. `TestSegmentsThatASearchOvertookArriveWhole` does that, and fails on 34d4186. f4c4420 brought the change back with a second buffer.

That cured the corruption: `growth.toml` and `thirty-quarantined.toml` kept every promise, and `rings.toml` and `silent-relays.toml` met every goal.
But the outside check failed again, on its other finding. One flow took 6.7 s to get round five cut-off machines, and 8 of 590,544 messages expired.
Both of its runs on separate machines with the change showed this, and none of the three without it. We suspect the longer waits, and did not trace it.

It looked like a trade between rings under attack and partitions, so 4fa9313 took the change out again. The 6.7 s itself was never traced. But [finding paths](mail-paths.md)
shows both kinds of fault in the simulator, with and without that change, and has the design that replaced it.

## Hosts on dead ends saw no crowd

Under `silent-relays.toml` the message side's path computations took under 1% of the CPU, and checking floods 7%. A log of searches showed 70 floods
a second, where the budget meant 40 with the answers. Our first guess was flows that have no path at all and search for ever, so those now wait six times as long in a crowd.
That changed almost nothing. Counting by host then showed that hosts on dead ends made 88% of the searches, many of them nearly two a second. Floods left out the dead
ends that lead to neither host, so those hosts saw nobody else searching. Searches now go everywhere, and only answers are trimmed (5f7da3f).

| One run each | Floods for messages | Core a host | Undeliverable, none owed |
| --- | --: | --: | --: |
| before | 2,041 | 0.0431 | 8,983 |
| longer waits after 5 s without a path | 1,910 | 0.0436 | 9,126 |
| and searches reach dead ends | 676 | 0.0409 | 11,185 |

The price is that flows whose only ways cross droppers get fewer messages through by search.
