The ladder and the scouts were replaced by [tree-and-flood.md](tree-and-flood.md), and that by [two-ways.md](two-ways.md). `qmesh-lab play` replaced the attack benchmark.

# One flood in place of eight thousand

## The problem

`thirty-central.toml` broke L1 in every run. [Reply routes](reply-routes.md) ends with a first period that had no slack: after a timeout,
40 authorities each ordered some 200 voters to flood. Each try took fifty machines, so we first built a better instrument.

`BenchmarkAttack` in `internal/testkit/sim` (added in 2134dde, and replaced by `qmesh-lab play` in 7a8e184) plays a scenario on real nodes with the links' rates, and holds each host back for what its frames and
signatures would have cost. It has no messages and no standbys. A period of 800 hosts takes 10 to 60 s on one core.

```sh
go test ./internal/testkit/sim -run none -bench Attack -benchtime 1x -scenario ../../scenarios/thirty-central.toml -log
```

It was harsher than the machines: 18 of 29 winnable rounds missed in the first attacked period. Its log showed that the wave was not even
the main loss. Most ballots were in by 600 ms. Then step 2 failed too, for nearly every authority, and ordered a second wave.

## Options

| Idea | Why not, or what it gave |
| --- | --- |
| Make the wave smaller in bytes | By arithmetic at most half: a reply needs its share and its signature. |
| Make it cheaper in CPU | 5 to 10%: see [signature batches](signature-batches.md). |
| A probe from the caller that is shaped like a reply | Our lab's droppers would drop it, and a real one would not. That would have been a gain on paper only. |
| Count packets two hops apart, and report links that lose some | Exact, and sees partial droppers at once. But any origin can send packets that an honest relay must drop, and so get any link reported. Not built. |
| The caller floods one of its own real replies, and voters retrace its trail | Built (098f5aa). |

A scout is a real vote on its way to another authority, so a relay that drops votes has no cheap way to tell it apart, other than by its origin.
One that passes openers' floods is in the tests. It brings the wave back, about 150 ms later than before.

The earlier try at scouting lost rounds because the caller had to guess when the trails were all in, and then name a tree. Here each voter acts
when the scout reaches it, and nothing is timed.

## Thirty central relays that drop all replies

Simulated first period, 29 winnable rounds, seed 1. Each row adds to the one above.

| Change | Missed | p50 ms | Slowest ms | Flooded replies |
| --- | --: | --: | --: | --: |
| none | 18 | 2,000 | 2,000 | 19,729 |
| scouts, and blame that spares the relays of detours | 0 | 1,047 | 1,833 | 2,394 |
| frames sized by the link's stall (570fa4c) | 0 | 619 | 1,547 | 2,057 |
| the rest of this page, with the attack 30 ms into the round | 0 | 622 | 1,540 | 776 |

The slowest rounds are close votes, which must wait 1.2 s for voters that are cut off.

Scouts alone were not enough, for two reasons that we had not guessed.

- **Blame saturated on sound relays.** A dropper was modelled as passing a fifth, so 200 straight losses were never fully explained by it, and each
  raised the odds of every honest relay on the way by a quarter. Those were the relays that the detour needed.
- **Busy hubs throttled themselves.** A relay shrinks its frames when a full one takes long to leave. It timed that on its loop, so a hub whose
  turns were long took its links for slow, and sent 4 KiB a turn. Replies stood there for 200 ms, in calm periods too: the fix took the
  slowest calm round from 448 to 357 ms. We found it only by printing one authority's arrivals with their paths.

On real hosts the first run had a third: trails overheard *before* the attack still vouched for relays that had turned since. The step-2 lists of a
few authorities pointed to it; we fixed it by reading, and did not measure it alone.

## Relays that drop only some

A relay that drops four replies in five is on many trails, so scouts lead straight back to it. The same thirty relays, first period:

| Change | Four replies in five: missed, p50 ms | Half of everything: missed, p50 ms |
| --- | --- | --- |
| none | 16, 2,000 | 27, 2,000 |
| scouts, and the frames | 21, 2,000 | not run to its end |
| avoid the shortcuts that a flood passed by | 3, 1,589 | not run |
| name trees without them before the wave | 1, 1,176 | 3, 1,395 |
| repeat a list as soon as the last has helped | 1, 1,435 | 0, 1,213 |
| time out early once half have replied (three seeds) | 0, 1, 2; about 1,100 | 1, 1, 1; about 1,160 |
| blame the fewest relays; shorter timeouts in later rounds too (three seeds) | 0, 0, 0; about 1,080 | 2, 0, 1; about 1,140 |
| when time is short, all whose route failed flood at once (three seeds; not kept) | 0, 1, 0 | 3, 4, 2 |

**Shortcuts.** We first meant to go by the majority of trails. But at one half, the majority goes through the dropper. The useful trail is the rare
one: a flood takes the quickest way, so one that went 30 hops round shows that every shorter way lost it. A host keeps the longest way seen from each
host, and avoids links across which that falls steeply.

**The fewest relays.** On real hosts, trees still went through relays that dropped half, three periods on. Such a relay counted as in credit, and every lucky copy
cleared it. A call's losses are now explained by dynamic programming over its tree, with five pass rates and a price for each faulty relay, and only
named routes clear a suspect. In the scripted mesh of `BenchmarkOnset`, that also ended the misses under relays that pass floods and
a fifth of the rest: the slowest round of the second and third periods went from 2,000 ms to 1,748 and 1,568. We had thought of fitting a loss rate to each relay
instead, but that spreads the blame along a branch, which was the fault to be cured.

This is not solved. In the second period of the last kept row, 1 of 87 and 4 of 87 rounds were missed. They are close votes whose step 2, at 1.2 s or later, meets one more
unknown dropper. [The figures of version 1](version-1-figures.md) have the real runs. On meshes of 40 to 300 hosts, 128 simulated runs of eight such attacks missed none of 2,336 rounds.

## A delayer taught the caller to wait

A change to the balance moved one tree, and `TestNoWinnableRoundIsMissedWhateverRelaysDo` failed on rings. Replies that a relay had held for 700 ms came in after the
round was over, and counted towards the calm round trip. The next round's timeout was then over a second. Late replies that a call did without no longer count.

## At full size

`thirty-central.toml` ran before and after, on the same 50 machines of 8 cores. They were quiet, as those of the [earlier runs](reply-routes.md) were not, and there
the wave missed no round either. So the earlier misses probably took both the wave and lost CPU, and what scouts bought is slack.

| Commit | Owed rounds missed | p50, p99 ms | Slowest round that was not close, ms | Most vote bytes a period through one relay | Core a host |
| --- | --: | --: | --: | --: | --: |
| de29cd9, the wave | 0 of 650 | 472, 1,167 | 1,478 | 20.0 MB | 0.142 |
| f55750b, scouts | 0 of 660 | 404, 736 | 759 | 7.5 MB | 0.117 |

## Undecided too soon

A quorum that came after the opener's patience had run out was closed at once, in the middle of the wave that held the winning ballots. The opener now waits for
a lull of 1/32 of the deadline, five times at most. An open-ended wait would let faulty voters hold a round past its deadline by sending their ballots one by one.
So a mesh that is slow enough can still give "undecided" where there was a winner. It can never give the wrong winner.
