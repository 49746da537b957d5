Replaced in part by [mail-queues.md](mail-queues.md): windows, rescue, detours and the empty search have changed.

# Messages on credit, over several paths

**Problem.** On `radio-bursts.toml` a fifth of the messages did not arrive. A flow had one path, and moved whole when a trial looked good, so flows herded. Small messages
waited behind files, and receipts behind both. The lab owed no refused message, so refusing had become the cure for expiry. Two tests passed only by their seeds.

## The design

- **A window for each path.** A path that has answered becomes a *way*. Each segment takes the quickest way with room, so a backlog spills and nothing moves whole. A way that times out
  is taken back by a late echo. That replaced probes, the router's trials and holds, the set of disjoint paths, and the timer that gathered small packets.
- **Short queues.** The bytes that a way leaves in queues, times their delay, are held to a constant. Behind a queue a small flow keeps about one packet on its way, clocked by its acknowledgements.
- **Lanes share by the byte.** A large run goes in pieces, and answers pass a full window.
- **Credit.** A lane may have waiting what has lately been acknowledged for it: half of the expiry in a burst, and 30% after that. It rests on the receiver's acknowledgements.
  A receiver that lies can only lose or hold up messages to itself.

## What each step gained

Single played runs, in which builds that differ in nothing that matters vary by about 800 on a seed. The small variant is `grid118` with two authorities for 21 s, on seeds 14, 2 and 3.
Missed is `owed_missed` by the new rule, refusals included.

| Build | Delivered, % | Missed |
| --- | --- | --- |
| Before, with the bulk tick | 88, 85, 86 | 8,155; 5,264; 6,832 |
| Ways, pieces and a first credit | 95, 94, 93 | 3,026; 1,754; 2,898 |
| A third of the expiry, and spacing by the queue | 95, 93, 92 | 2,298; 812; 2,501 |
| Empty trials, detours only if better, lazy acknowledgements | 94, 94, 92 | 2,879; 578; 2,803 |
| Credit from acknowledgements | 95, 92, 91 | 1,828; 1,194; 2,704 |
| One large message left out; credit for the usual rate (19 s) | 95, 93, 94 | 2,019; 707; 2,095 |

`radio-bursts.toml` went from 80% and 28,485 missed to 89% and 10,718, and gives 94% and 6,527 on seed 15. More expire than before: 17,278, from 9,640. Flapping links missed 745, and now none.
A stream over two relays of 100 Mbit/s carries 2.7 MB a second in the simulator; version 2 carried 1.7.

Each of these, switched off alone, fails a test:

| Rule | Test |
| --- | --- |
| Guessed paths and their copies | `TestAnyHonestPathIsFoundAndRemembered`, `TestFlowLeavesRelaysThatPassOnlyItsTries` |
| Counting the mesh's searches | `TestHostsOnDeadEndsShareTheBudgetForSearches` |
| The empty first search | `TestLargeMessageArrivesWhenOnlySearchesGetThrough` |
| Spacing; lazy acknowledgements | `TestLookingForPathsDoesNotFillTheOneThatIsLeft` |
| Taking segments out of a long queue | `TestFlowThatLeavesAQueueTakesItsMessagesAlong` |
| Credit for the usual rate | `TestSteadyFlowIsNotRefusedInABriefSqueeze` |
| Hurrying messages that have 2 s to live | `TestOverloadedHostsLeaveUrgentMessagesTimeToGoRoundAFault` |

So we meant to delete guesses and the count of searches, and could not.

## Tried, and not kept

The sum of missed messages on the small variant and one drawn seed, against 6,519:

| Change | Missed |
| --- | --: |
| Shrinking an idle window | 6,704 |
| Detours of 3 hops a link, not 8 | 6,364 |
| Spacing that outlasts its queue | 6,717, against 4,915 for its own build without it |
| Credit of 70% and 45% of the expiry | 4,620; but a path that halves its rate already lost messages at 55% and 35% |

Relays that name their full link were not built. The research gained a quarter from it, and a liar could steer flows.

## Wrong guesses

- **That a queue can be told from a path by its shortest round trip.** Measured again every few seconds, that crept up with a shared queue, so only so much of it is believed. The first limit,
  a sixteenth of the expiry, then starved a flow on 24 fast hops. It is now at least a tick a hop.
- **That a light flow's rate says what its path can carry.** The outside check saw 510 refusals behind single large messages.
- **That the bytes in queues could be capped with those that wait for ticks.** It held a stream through relays to 0.5 MB a second.

## What is left

**M2 is still broken on `radio-bursts.toml`,** and on some drawn seeds with thin links. The lab places flows perfectly and shares a link among flows. Relays share it among incoming links, so a far flow gets less,
and flows find room one round trip at a time while all of them burst together.

Of the small seeds 5001 to 5060, 42 have messages, and 39 of those kept every promise when first played. Seed 5007 had the long path above. Seeds 5014 and 5029 are in `scenarios/drawn/unsolved`.

## After an outage, and in a message's last seconds

A flow of 50 kB/s over four links of 100 kB/s was cut for 16 s in the simulator, and refused 4 s after the cut had healed. Each change was added to those above it.

| Change | Result |
| --- | --- |
| None | refused, at a measured 103 kB/s: the outage had aged the backlog, so only 30% of the expiry was allowed |
| An outage neither ages a backlog nor fades the usual rate | refused, at 63 kB/s |
| No refusal for a quarter of the outage, up to 2 s | refused. The path carried 20 kB/s for 7 s: its whole window crossed as one frame, and four hops of that looked like a queue |
| Such a window grows by 4 kB | 80 kB/s after 6 s, but the measured rate lags, and one message is refused |
| No refusal for half of the outage, up to 8 s | nothing is refused on three seeds. On a later build, 8 of 40 seeds had a refusal: small tries made the path seem quicker than it is, and the window took 9 s to open |
| A path that fell silent with no queue on it gets half of its window back at its first quick answer | none of those 40 |

Under true overload, those seconds now take messages that expire. Both ends are told.

A host with nothing at stake sends its confirms lazily, and needed over a second to notice a dead relay. Its sender's host called the message `undeliverable` meanwhile.
A confirm in the last 3 s now asks for an answer at once, and a run that has left waits 0.5 s past its expiry. On a ring of seven a confirm with 0.1 s left then counts.
Treating the channel as one of short-lived messages made a flow on a slow path try 115 times in 50 s, against a bound of 100. A wait of 0.75 s left too little of the library's second.
