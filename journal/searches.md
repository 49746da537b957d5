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
answered search within a second (629379d) did not cure it. The lab's droppers pass searches, so every trail to that host misleads.
