# Telling the truth from any host

## The problem

A host knew only its own links and its own authorities. With the proposer killed, `status` exited 0 for ever. With 18 of 33
agents dead no alert fired. A voter with its clock in 1970 said "able to vote". Dead hosts were not listed, while a healthy
relay was "92% likely" to be at fault, since losses towards a dead host are shared among the relays on the way. Only the
opener knew who had been missing, and only until its next round.

## Push or pull

Only push was built. The choice was made on paper, for 800 hosts and 40 authorities.

| Option | Cost | Why not |
| --- | --- | --- |
| The watcher asks each acting host | Nothing while nobody watches. With every host scraped each 15 s, as the first manual advised, 2,100 signed requests a second, each over about 12 hops | Grows with the watchers. The first `status` has to wait. A dropper on the path looks like a dead authority |
| The watcher probes each host | 800 probes a look | The same, and it cannot tell a dead host from a dead relay |
| Every host checks every outcome | 20 more pairing checks a second on each host | It would be verified, but pairings are most of what a round costs a voter |
| Hosts flood their own faults, and openers a summary | 10 floods a second, and up to 40 more in trouble, however many watch | Chosen. Rounds of other authorities are only claimed, so they have their own type in the API, with no winner in it |

In the simulator, 40 authorities of four voters with a round every 2 s made 10 floods and 822 bytes of summaries a second,
and a host with no vote counted all 600 rounds. An idle healthy mesh floods nothing.

The watcher is started by the daemon and not by `node.New`. No round reads it, so the simulator's schedules and their seeds
stay as they were. Its own tests add it to simulated hosts.

## Who was missing

The first idea was "whoever gave no ballot". That is wrong on a healthy mesh: a round closes as soon as its result is fixed,
and a host whose agents are still thinking then never sends one. The slowest third would always be missing. The roll
therefore counts an answer to any step, late ones too.

For a failed round the roll rides in the opener's signed reason, as text. A new field would have been neater, but it would
have changed the released format of a record. The certificates do not cover the reason, so a closer that never heard it used to drop it;
a voter now keeps the one it has. A saved tally is signed before the roll is known, so those rolls travel in summaries, as
runs of slots. A run is cumulative, so a lost summary costs nothing, and a steady mesh needs one row.

## Clocks

A timestamp alone cannot tell a slow link from a wrong clock. Each end sends how far ahead its own clock was when the last
heartbeat came. Delay only adds to that, so a negative figure proves an error, and a link with a 3 s round trip raises nothing.
A majority of neighbours is no rule for a leaf beside a wrong host: each would outvote the other. So a heartbeat also says
whether anybody else agrees with its sender.

## What was wrong at first

- Silence was judged by heartbeats alone. They are in the lowest class, so any frame now counts.
- The alert for undecided rounds divided by all results. In a real Prometheus it never fired against voters with slow disks,
  whose rounds count twice, as overdue and then as late. It now divides by tallies.
- In the same run a host that was cut off reported "no quorum" for all three authorities. It now says that it cannot tell.

## What is left

Suspects are hidden for as long as any host is down, anywhere. Suspicion keeps no paths, so it cannot tell which losses an
outage explains. On a large mesh that always has a host down, only `qmesh route` shows them.
