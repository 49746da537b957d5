# Scopes: floods that keep to a region

**The problem.** Every outcome flooded the whole mesh with two bitmaps of it, and so did every list and flooded reply. On 1,951 slow hosts, five droppers cost 41 of 1,167 rounds.
[The reference](../spec/scopes.md) has the rules that were built. Each figure here is one play of slow hosts with no messages, in kB/s sent and received.

| Name | Mesh |
| --- | --- |
| Regions | `grid800`, 40 authorities of the 50 nearest hosts. Five hosts of one region attack for 12 s. Far hosts are eight hops from them, or more |
| Mixed | `mixed800`, 40 authorities of 150, the same five droppers for 8 s |

## What each step gained

| Regions | Calm, mean host | Calm, far host | Far host under droppers | Clear votes, p99 ms |
| --- | --: | --: | --: | --: |
| Before | 82 | 64 | 89 | 470 |
| Calls, lists and outcomes in rings, with no bitmaps | 44 | 31 | 62 | 466 |
| Replies follow their order. Dockets came in at the same time | 43 | 30 | 31 | 333 |

| Mixed | Calls at the voter of 14 authorities | Calm flooded replies, mean host | From the tally to the last voter, p99 ms |
| --- | --: | --: | --: |
| Rings | 19.5 | 14.9 | 3,531 |
| No middle steps over slow links, a review that waits for declared trips, and the changes under "Late outcomes" | 8.8 | under 0.1 | 1,148 |

Under the droppers, the mean host of Mixed still carried 398, of which 235 were flooded replies. A region of 150 voters is most of 800 hosts, and a few rounds in which all flood cost that much.
Its p99 of 1,182 ms missed the scenario's goal. With spread electorates, 300 overloaded hosts carried 1,666 before and 1,635 after, and missed 160 and 144 rounds. A later build missed 166.

On `fibre760`, with 30 authorities of 50 and eight central droppers, all 270 owed rounds were saved, the last voter had a tally 458 ms after it at p99, and hosts six hops away carried 1.24 times as much.

**Not measured:** 1,951 hosts. The play had used 9.5 GB before its attack began.

## Choices

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How many sizes of ring? | The region and the mesh | A ring of ten hearts between them is the whole mesh below about 2,000 hosts, and a slow round has no time for a third list. It should come back near 8,000 |
| Backup links | Only a series that has missed a voter takes them | With none in the region, 7 of 16 authorities on mixed links went wide, probably for want of one. Taking them did not lower the mean host's bytes (144, then 145), but it saves a list |
| How long does an authority stay wide? | While a voter that needed it is off the tree, and only for that voter | One ring for all, for 20 s, sends every reply wide for the sake of one |
| Corridors | The tree is one: a flood takes in its links | The trail of a call is of no use past droppers that pass calls, so the wide flood is needed anyway. Trees found the way in two to four rounds |
| Outcomes for a voter that was sought in vain | None beyond the region, until the next search for it | Always: one silent colluder in each electorate would bring the old cost back. The price is up to 64 s if a way then opens outside the region alone |
| Smaller calls | Leave out the middle steps behind slow links | A call that refers to the last would halve them for everyone, but every checker and intruder that reads calls would need its state |
| A flood that names another manifest | The receiver's own ring | The whole mesh would let a liar replay kept floods abroad after each manifest, and use up their origin's ration there |

## What went wrong

- **A quick round made a reachable voter look silent.** The second call ended the first before the flooded ballots had left, so the voter was sought in vain and then told nothing. A first call that orders floods now stays open. Spread authorities keep the old saving.
- **Backups for lists alone** cost the next step a second timeout, since all then flooded without them. The rest of the series keeps them.
- **A ration on each link** let a liar multiply it by the ways round: the mean host got 262 of its calls, against 221 with one ration and less of a fence. One ration for all links would let a neighbour shut a host that has just started. It now has both.
- **Waiting for other frames** made an outcome late round a loop of 44 hops, and let a repeated motion overtake the failure that freed its id. Only an opener's waits now, on its first 16 hops.
- The random schedules ran with no flooded reply for a while, since their tap dropped parcels' seals.

## Full hubs look like a cut region

Regions was played calm, on hosts so slow that its busiest hub had more work than time. Lists then go wide for replies that are only late, which loads every other hub.

| Rule | Rounds saved, of 280 | Wide lists | Flooded replies, mean host |
| --- | --: | --: | --: |
| A late reply counts as found by the wide flood, and all later steps go wide | 22 | 480 | 158 |
| **Only a copy that left after the call went wide counts, and only such voters stay wide** | 46 | 660 | 150 |
| And a strained caller sends one wide list in 8 s | 48 | 575 | 137 |
| And a strained closer sends none | 50 | 432 | 132 |
| No wide list from a strained caller, or while the tree still brings replies | 82 | 186 | 93 |
| No list ever turns wide | 99 | 49 | 61 |

The callers are mostly not the full hosts, so their own load tells little. The fifth rule would let relays that cut a region, and let a few replies trickle, stop every round.
So most of such a collapse needs no wide flood, but widening does double the loss. With the hub at four fifths of its time, all 280 were saved either way.

## Late outcomes

In an overloaded play of 300 hosts, hubs heard an outcome within about a second, and kept it 5 to 17 s later. The checker gave one verdict in each piece of work that can wait, and began no new batch meanwhile.
It now gives the rest after 100 ms. The p99 from the tally to the last voter fell from 15.8 to 8.8 s; what is left is hubs whose every batch of events takes seconds.
Outcomes beside the tree also waited for the messages' tick at each hop. In trouble they now wait 20 ms.

## The fence

| Five `exhaust` hosts in Regions, of which four open rounds | Far host | Its flooded calls | Its flooded replies |
| --- | --: | --: | --: |
| Calm, with scopes | 30 | 5 | 0 |
| No scopes | 808 | 346 | 357 |
| Scopes and the fence | 233 | 128 | 38 |

**The goal of twice the calm was not met** ([later figures](storms.md#exhausters)). An opener needs about 6 KiB a slot abroad to save a round across a cut region, and 48 KiB at once for the largest motion. A liar that opens may take the same.
Routed packets are not fenced at all: one exhauster among 300 hosts raised far hosts 5.3 times by asking for pages of logs. Operators' audits, archivers and messages cross the mesh in bulk with good reason, so a liar would only change its port.

## What still grows with the mesh

| What | Why it stays |
| --- | --- |
| Announcements, 0.5 MB on each link at a start of 3,000 hosts | A message to any host needs its seal. Far ones are kept unchecked |
| Marks, release polls, and searches for a host that is no fellow member | They are rare, or share one budget for the mesh |
| The rings of all authorities on each host | 65 ms for 98 authorities among 1,951 hosts, beside the loop |
| The manifest, proofs, and a few words for each origin in a relay's tables | |
