Replaced by [two-ways.md](two-ways.md): second routes and rests are gone, and no flood depends on a host's load.

# Routes before floods

## The problem

With [tree and flood](tree-and-flood.md), any lost reply led to floods, and [holding them](held-floods.md) saved little at full size. Slow hosts collapsed under attack, and any
mesh collapsed when its cores were full. The arithmetic says why. A flooded bundle costs each of some 550 hosts about 35 µs, and under a steady attack it held fewer than two replies. A routed
reply costs a dozen hosts about 3 µs each. So a flood costs a hundred routed copies or more, and a list of the missing costs no more than one bundle.

The logs of a collapse showed that the floods were not even needed. On 300 real hosts with too few cores, a call that had ordered floods heard 98 voters, and 95 of them by routes.

## Designs weighed on paper

| Design | Why it was not built |
| --- | --- |
| Collectors that flood their neighbourhood's replies as one bundle | A voter must flood by itself unless it overhears its reply in time, or the flood loses its guarantee. With 30 central droppers about a third would. At a gap that keeps the latency, that is half the signatures, for a second kind of bundle |
| Sums of shares on the way up | Each relay waits for its slowest child, and one false sum hides a whole branch. The opener spends 3.6% of its time decoding shares, so there is little to gain |
| Shares sent uncompressed | The same 3.6%, or 10 ms a round, and most of it while other shares are still on their way |
| Checking floods only by sample, or on a conflict | It would save two thirds of a bundle, but an honest relay could then pass on a forgery, and the first forger could no longer be proved |
| Checking only a record's last certificate | Voters commit to bytes that they have not checked, so the last certificate implies nothing about the others. See [pairings](round-pairings.md) |
| Checking floods in a queue of their own, behind the tree's replies | In the simulator a slow hub's time went to frames, not signatures (below) |

## What we built

A list names a new tree, and listed voters reply by it and back along the list's own way. Floods are ordered when that is not likely to make a quorum, or there is no time to try.
This is not the old [ladder](reply-routes.md): one try is allowed only if floods could still finish the round after it, and a host with time to spare never rations them.

Each figure is one run. "Real" is `grid300` with 4 authorities of 120 and 10 central half-droppers, on 8 cores that the calm mesh nearly fills. "Slow" is the simulator on
`grid300` with 30 authorities, the same droppers and `cpu_slowdown = 4`, with the overload signal taken from its timers.

| Step | Real: saved of 32 | Slow: rounds saved in the attack's first four periods, of 30 | Slow: bundles in the fourth |
| --- | --: | --- | --: |
| before (c4bc805) | 11 | 46 of 154 owed were missed in six periods | |
| lists mend the tree; overloaded openers rest from floods that failed | 25 | 30, 30, 30, 30 | |
| no wait for overload before a list; further tries while they promise a quorum | 32 | 25, 23, 16, 17 | |
| a list that orders floods waits for them (15b5d42) | | 28, 32, 30, 30 | 1,893 |
| calls keep near the tree (bfa6bba) | | 25, 21, 18, 16 | 2,753 |
| an overloaded hub asks for floods in fewer frames (cefae09) | | 27, 32, 30, 30 | 486 |
| the same, with urgent frames spaced too | | 29, 30, 30, 30 | 708 |
| no floods as a precaution under overload (8c74a30) | | 30, 30, 30, 30 | 457 |

The second to fifth rows show a mesh on an edge, and we first took the second for a cure. What tipped it was not seen by any caller: only 36 of 300 hosts were overloaded. The third busiest took in
2,776 frames a period and sent 297, and those frames were two thirds of its time. Its neighbours had time to spare, and sent their floods every 5 ms. Spacing urgent frames as well gained nothing, and would slow calm rounds.

## What full size showed

The first version (cefae09) missed as many owed rounds of `half-droppers` as its predecessor, 21, on 36 machines of 8 cores. Its logs showed floods that nobody needed:

- A few flooded ballots completed a quorum just before the tree's detour did. The opener took that for a rescue, and flooded its last two steps although its tree brought 240 of 300.
- Close votes begin their last two steps late, and a tree that takes 300 ms counted as too slow to hold floods for. But a step by floods takes 450 ms there.
- Openers behind the droppers, which are owed nothing, succeeded by floods and so never rested.

8c74a30 and f58b83d changed those three. These are single runs on 36 or 37 machines of 8 slow cores, where a calm `tidewater` takes 0.12 core a host. Other parts of the product changed between the builds too.

| Owed rounds missed; p99 ms; core a host | 69e3561, before | cefae09 | 5565c63 |
| --- | --- | --- | --- |
| `half-droppers` | 21 of 408; the deadline; 0.199 (profiled) | 21 of 385; the deadline; 0.191 | 3 of 390; the deadline; 0.179 (profiled) |
| `thirty-central` | 18 | 12 | 6 of 477; 1,585; 0.173 |
| `slow-relays` | 0; 1,740 | | 1 of 345; 1,574; 0.140 |
| `field-hardware` | none saved, from the first round | all until the attack, and none after | |

What is left:

- All six misses of `thirty-central` are in the attack's first period. The four that we read are close votes: they wait for ballots until 1.25 s, and two steps of 450 to 620 ms do not fit in the rest.
- About six openers behind the half-droppers have time to spare, and so flood every step for as long as the attack lasts. We take that for most of the CPU above the calm figure.
- On `field-hardware` a calm round takes 1.1 s on those machines, and the honest detour is over twice as long. No way of sending replies fits that into 2 s.
- In `slow-relays` the trees stayed on the delayers: steps took 470 to 780 ms, but replies kept coming, so no list was sent. Hence the next section.

## A second route where there is no time for a list

Drawn meshes with round trips of 300 to 400 ms missed rounds whenever a link was cut or a relay stalled, since the list came after 640 to 810 ms. There every reply now also goes back the way that its call came.
Over 33 played scenarios, 12 of them known failures and the rest fresh ones with links of 10 ms, the owed rounds missed fell from 20 to 13. One scenario on 2 Mbit/s links got worse, by a round and a tally that is wrongly undecided.
In a model of `grid800` without CPU, under the delayers of `slow-relays`, the slowest round of the attack's third to fifth periods fell from 1,167 ms to between 474 and 672.

The second route may also be on under `half-droppers`, where detours are slow. Played at full size with `cpu_slowdown = 1.6`, the attack's first two periods saved 39 and 37 rounds of 40 with it, and 38 and 38 without.
It has not run at full size on real hosts.

## Wrong guesses

- **Holding all silence against relays.** It taught the tree a period sooner under attack. But when all links became eight times slower at once, it moved a sound tree, and floods followed.
- **A first list without floods on any overloaded host.** Overload is above 0 on most busy hosts, and in a model without CPU that try added 100 to 400 ms to the first attacked round. It is now for heavy overload only.
- **Ending floods at once as soon as routes bring a third of the replies,** instead of half, to spare the mesh the openers behind droppers. In the model it saved a tenth of the signature checks at most, and made one owed round slower.
- **Smaller frames on thin links.** One exhauster on 2 Mbit/s links makes each step three times slower with no reply lost, because a vote waits behind frames of 14 KiB at each hop: a frame's size adapts only after
  a full one. Adapting it after any slow frame cut the missed rounds of three drawn cases from 18 to 12, and halving the least frame too cut them to 6. But the messages that were owed and missed rose from 58 to 475 and 3,337,
  since each frame repeats its inclusion proofs. Neither was kept.
- **Lists that come quickly while they bring something.** The schedule could then use up its lists, or step over the third of the round at which late thinkers are told to flood. A test written for that threshold showed a ballot 880 ms late.

## The flood's prices

`qmesh plan` had estimates. To measure them, 118 real hosts ran with every reply flooded, once with 2 authorities and once with 6, all of 118 voters and unaligned. Each host's CPU over 10 s was fitted by least
squares to its counts, and scaled by the time of a signature check in the same process: 32 µs, against the reference core's 25. The fit is within 9% of a host's CPU, as a root mean square.

| µs on the reference core | Estimate | Fit |
| --- | --: | --: |
| a bundle | 35 | 21.5 |
| a frame out and a frame in | 90 | 101 |
| a KiB on one link | 5 | 18.6 |
| a round voted in | 5,200 | 5,400 |

So a hub's links cost more than we had thought, and signatures less. The counts rise together, so the sum is surer than its parts: fitted without bytes, either run alone gave 26 to 39 µs a bundle.

## Outcomes

A record went only down the tree, and nothing follows it, so a relay that dropped only records made the voters behind it learn every tally late. Acknowledging records would add a wave of frames to every round, and flooding
them with haste would treble the calls' cost in a regional mesh. So they also take links off the tree, at the pace of messages.

Our first try (69483a2 has it) let them take every link of the mesh. We took that for one signature check a host, and forgot that a quiet host also pays a frame and a wake-up, for each of 40 authorities.
`first-rounds` took 0.017 core against 0.011 for version 1, in three runs each. Now they keep to the tree's hosts and their neighbours: 0.0130 against 0.0158 on 300 hosts, in one run each.
That left voters behind killed relays untold in full-size seed 7, so a record still goes everywhere if a ballot is missing.
Where the only way round a dropper lies further off, a voter that has committed asks its peers at the deadline.
