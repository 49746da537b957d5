The ladder and the scouts were replaced by [tree-and-flood.md](tree-and-flood.md), and that by [two-ways.md](two-ways.md). `qmesh-lab play` replaced the attack benchmark.

# Carrying replies past silent relays

## The problem

A flooded call reaches every voter that an honest path reaches. Replies are the hard part. Flooding one costs every
host a signature check, and routing it lets any relay on the way drop it without proof. With the 30 most central relays
of `grid800` dropping replies, the honest quorum of one authority moves from about 7 hops away to 36, and needs 201 of
the 231 voters that can still be reached. So a tree must be almost perfect, and it must be found within one round.

We used three instruments: a scripted mesh (`internal/protocol/mesh/route/routetest`) with no CPU or bandwidth limits, the
simulator with real nodes and link rates, and `thirty-central.toml` on 800 real hosts over 50 machines of 8 cores.

## Two ways of carrying replies, on real hosts

After a timeout, 40 authorities each miss some 200 replies. When all of those flood, the wave takes about 600 ms to
cross the mesh. Most of it seemed redundant: one flood a voter shows every authority an honest path.

| After the timeout | Commit | Owed rounds missed | p50, p99 ms | Most vote bytes a period through one relay |
| --- | --- | --- | --- | --- |
| Each voter floods once; the caller names a new tree; then all flood | ca8f860 | 25 of 648 | 609, 2000 | 18 MB |
| All the missing flood their replies at once | c4df892 | 7 of 647 | 572, 1776 | 27 MB |
| The same, an earlier build | 59a9851 | 5 of 637 | 595, 1875 | 26 MB |

Scouting saved a third of the peak bytes and lost rounds: its extra rung costs a round trip over the long honest paths,
about 400 ms, and the tree was often named before the farthest trails were in. We removed it. What shortened the wave
instead was making a voter wait 60 ms between floods, so that more replies share a packet and a signature. With that
(5c07cfe), most first steps ended at 500 to 750 ms instead of 650 to 1,000.

## Every full-size run

One run each, in order. The spread between runs is large, and they differ in other commits too.

| Build | Owed and missed | What it showed |
| --- | --- | --- |
| a7b4b15 | 184 of 643 | Collapse after the quarantine. Closers named no tree, so replies retraced the flood through confined droppers, and every closer ordered floods. |
| 59a9851 | 5 of 637 | Closers and standbys now name trees, and learn from the trails of other callers' floods. |
| ca8f860 | 25 of 648 | Scouting, above. |
| c4df892 | 7 of 647 | Close votes waited 1.2 s for cut-off voters, and then needed 400 ms a step. |
| 7d431b0 | 13 of 635 | That is fixed. Four first rounds were late, and standbys then spoilt the following ones. |
| 5c07cfe | 1 of 641 | A shorter wave. The second step's tree still failed for half the authorities. |
| then counting relays as untried | 7 of 639 | No better: a wrong guess at the cause. |
| 50dd4aa | 11 of 640 | Every first round saved. The misses came later, in a run in which three machines lost 9% to 17% of their CPU to other guests. One close vote ended undecided, because a slow voter was taken for absent. |
| e2a48ad | 357 of 592 | Collapse. Floods slowed rounds, which timed out and ordered some 15,000 floods a second. |
| 7867fa1 | 8 of 635 | With one budget for the mesh. Only the first two periods missed, and orders fell to 450 a second. |
| 09f0c6d, with two trial changes | 232 of 593 | Collapse from the quarantine on, with 6,000 orders a second. |
| 09f0c6d, with a budget for routed repeats | 376 of 606 | Collapse from the first period on. |

The run of e2a48ad showed that the system had two stable states, and that per-caller budgets could not leave the bad one:
fifteen callers a voter, each within its budget, fill a 100 Mbit/s link. Voters now share one budget among all callers,
which shrinks with the number of floods that they see from others (0636a0b). A caller also orders all the missing to
flood only after one flood has helped, since authorities that were cut off had been ordering floods that could never reach them.

That did not end the collapses. In each, some 170 closers and standbys were calling at once, so closers got the blame. Two
guesses were tried once each, showed no gain, and were not kept: letting one likely dropper absorb all blame for a loss, and a
budget for replies sent again by other routes. Flushing votes every 3 ms instead of 0.5 ms was worse: 19 first rounds in time
against 31. Taking all messages away changed little: a median first round of 1,488 ms against 1,645.

Two causes were then found by logging each second step's tree beside the ground truth, and by reading the limits on the wave's way:

- **Trust earned a moment too early.** For half of the authorities, the second step's tree ran 80 to 290 voters through a dropper
  that had the best odds a relay can have. Replies early in the first step had passed it just before it turned, and were weighed
  after the caller had forgotten all older good conduct. Those replies are now void too (a708285). Trees then lost only the 44
  to 73 voters whom no honest path reaches.
- **Our own throttle.** A neighbour could cause 5,000 signature checks a second, and past that the host stopped reading the link.
  A wave of flooded replies, with its frames, passes that on an honest link, so every vote on it stalled, which ordered more floods.
  With the first fix alone one run still collapsed, with 6 of 40 first rounds in time. At 20,000 a second (e41dc84), two short runs
  had 32 in time, about all that can be won, with medians of 1,456 and 1,226 ms. The throttle itself was not logged, so
  this cause is inferred from those three runs.

The whole scenario at e41dc84 still missed 11 of 658 owed rounds, so it still breaks L1. The first period has no slack: a timeout
and a trial flood take 350 ms, the wave 300 to 850 ms, and each later step 300 to 450 ms over paths of up to 43 hops. A close vote,
which waits for the voters that are cut off, or one machine that is short of CPU, uses up the rest. [Scouts](scouts.md) took the wave away.

## Finding the guilty relay

Each relay and link has odds of being faulty, updated by Bayes's rule from whole paths. Two things went wrong.

- **The trunk took the blame for every branch.** Odds have a floor, so that nobody can save up trust. That throws away
  the successes that should balance the failures, and 69 cut-off voters made the honest trunk suspect. Trees wandered to
  80 hops. In the scripted mesh, with 3 winnable authorities of 6, the slowest round of the fifth period took 754 ms.
  Blaming a route only from the last relay that passed on a third of its replies (7aa8238) gave 489 ms from the second
  period on, and 4,000 signature checks a period instead of 47,000 to 365,000.
- **Blame made tried links look untried.** We had read "has delivered" off the odds. Sound links below a dropper share
  its blame, so the next tree left them for links that were truly untried. Keeping the two apart (50dd4aa) took the
  slowest first round in the simulator, with 12 authorities, from 927 to 520 ms.

Relays that pass floods and drop routed replies remain the dearest case. In the scripted mesh, with 30 central ones and
6 authorities, no winnable round was missed and the slowest took 1,063 ms, but after seven periods 1,000 to 1,500
replies a period were still being flooded.

## Slow is not lost

Only the voter knows whether it is still thinking, so the list of the missing carries a patience, and a voter floods
only a reply that is older than that. Thinkers and dead voters then cost a few lists and no floods. For overload, the
first list orders six floods. If none overtakes its routed twin while routed replies have stalled, nothing more is ordered.
Our first test for "stalled" looked back half a calm step. When all links became eight times slower, replies came in
waves with longer gaps than that, and 350 of 600 voters flooded. It now looks back a third of the call's age.

## Load-weighted trees against first-arrival trees

Scripted mesh, `grid800`, 40 authorities of 300 voters, 2 ms links with 0.5 ms of jitter. A relay's toll is
`a * exp(b * (load / aim - 1))` hops, where the aim is a share of the peak under shortest paths.

| Tree | Replies a step through the busiest relay | Mean hops | Median and slowest round, ms |
| --- | --- | --- | --- |
| First arrival | 1,854 | 6.4 | 100, 138 |
| a = 2, b = 6, aim 0.5 | 1,139 | 6.9 | 109, 140 |
| a = 2, b = 12, aim 0.5 | 1,095 | 7.1 | 110, 139 |
| a = 1, b = 20, aim 0.5 | 1,087 | 7.3 | 110, 152 |
| **a = 2, b = 12, aim 0.45** | 1,004 | 7.6 | 110, 139 |

Balance costs the median 10% and the slowest round nothing. A tree is one bit for each step of a depth-first walk, so it rides in every call, and voters keep no state.

Commit 6a5e6bf has both for real hosts, with first arrival behind the build tag `qmesh_firstarrival`, and 6ff6deb removed that. Each ran `thirty-quarantined.toml`
once for 26 s, in turn, on the same 50 machines of 8 cores:

| Trees | p50, p99 ms | Vote bytes a period through the busiest relay: before, after | Against shortest paths | Busiest host, cores |
| --- | --- | --- | --: | --: |
| First arrival | 249, 334 | 2.27 MB, 2.67 MB | 0.77 | 0.278 |
| **Weighted** | 255, 341 | 1.54 MB, 1.64 MB | 0.46 | 0.273 |

On 100 Mbit/s links balance buys no time, and costs 2%. We kept it for the 38% less on the busiest relay, which is what a slower link would run out of first.
First arrival remains for closers with nothing to avoid.

On `grid118` with 10 ms links, tolls took one authority's rounds from 524 to 806 ms. Hence the bound of 1.3 on how much
farther a quorum may be. With 100 voters an authority, one random set of 30 quarantines left a narrow cut. The busiest
relay went from 198 replies to 281, against 302 on shortest paths, and none of eight other settings got below 261. A
cut of two relays forces at least 216; we did not find the true floor. Both that set and an ordinary one are in the tests.

Flooding a calm call only through its tree (cdac22d) saved 10% of all frames in the simulator, with spread and with
regional electorates. We had expected a third.
