# What the lab holds the mesh to

## Placement decides whether a run proves anything

A round is owed only if its authority can reach a quorum past the scenario's faults. An authority on a spur loses that
to a single bad host, and the run then passes without testing much. Plain degree counts links to dead ends, so
authorities are ranked by their links into the graph's cyclic core, and spread out only among the best 2n. We tried no
other placement, since this one met every floor at seed 1.

The owed share needs no hosts. These came from the checker, fed each scenario's events on time, with no takeovers:

| Scenario | Floor | Seeds 1 to 5 |
| --- | --: | --- |
| every-proof | 0.5 | 0.65, **0.39**, 0.90, 0.89, 0.63 |
| fifty-colluders | 0.7 | 0.96, 0.92, 0.98, 0.94, 0.98 |
| growth | 0.85 | 0.97, 1.00, 0.97, 0.99, 0.99 |
| honest-accidents | 0.5 | 0.61, 0.62, 0.65, 0.64, 0.66 |
| rogue-authorities | 0.4 | 0.50, 0.50, 0.40, 0.50, **0.39** |
| silent-relays | 0.5 | 0.89, 1.00, 1.00, 0.70, 0.93 |
| slow-links | 0.7 | 1.00 at each |
| thirty-central | 0.55 | 0.78 at each |
| thirty-quarantined | 0.85 | 0.98, 0.96, 1.00, 0.98, 1.00 |

## Where a definition could be read two ways

We took the reading that is harder on the mesh, unless it could blame a mesh that had done nothing wrong.

- A partition is a fault of links, not of the hosts picked. The side with the quorum still owes its rounds, and a healed
  link gets no time to recover.
- `late` is not part of `saved`, so `saved_share == 1` means that every round was on time.
- A voter that never learns an outcome, and a takeover that never comes, are long samples. Dropping them would improve
  the figure when the mesh does worst.
- `messages.offered` comes from the schedule, so a load generator that falls behind cannot raise `delivered_share`.
- Agents cannot see when an authority signed. The last vote that a tally counts was cast before that, so a proof that the
  authority's agent had seen by then convicts it. A proof that arrives between that vote and the signature does not.
- `rejoin_ms` ends at a vote answered "counted", not at a tally that holds it. A round closes at its quorum, so a distant
  host can vote in every round and appear in none.
- `recover_ms` is a flow's longest stall, not the time to its first delivery after an event. A relay that drops four
  packets in five lets a first message through at once, and a slow flow may have nothing to send for a while.

## What real runs showed the checker to have wrong

- With no round opened at all, `routing.vs_shortest` came out as 0, which meets any goal. It is now left out when no
  ballot was relayed.
- After a readmission, the checker demanded that the cleaned host hold the proof against its own old key. Fixing that
  showed a worse hole: only a culprit's first proof was judged, so a wrong conviction of its new key would have passed.
- In rogue-authorities.toml three openers split a slot's voters, and closers certified its failure. The record named one
  motion, so the checker called the other two unresolved. A certified failure now ends them all; an opener's own word ends only its round.
- At seed 5 a two-faced host was a cut vertex with one face on each side. No two joined honest hosts met both, so no alarm was
  possible, yet the checker demanded one. It now asks who met each face.

## Five broken promises that the checker passed

An outside review handed the checker five doctored records, and it passed them all. Each lay where a rule had been written for honest openers only.

| Record | Why it passed | Rule now |
| --- | --- | --- |
| A rogue fills every slot | Nothing is owed while the acting host is compromised | `rounds.starved`: any healthy host of the authority must save within two turns of the rota |
| Votes counted for another motion | Votes were matched by slot | Each counted vote's host must have shown the tally's motion. A motion's name includes a checksum of its text, since a rogue can keep the id |
| A culprit counted 17 s after its proof | Only an honest opener's knowledge was asked about | The tally is wrong if the voters that had not held the proof for 5 s are no quorum |
| A twin alarm against an honest host | Alarms were only counted | `twins.false` |
| A voter with no say | Absence from a tally is normal | Every connected voter must be told each owed tally, and may not be left out of 5 in a row |

For the last, the obvious rule is that each healthy voter appears in some tally. It is wrong: a round closes at its quorum, so on a calm mesh the farthest
third never appears. The rule asks instead for what such a voter still gets: the motion, the answer "counted" if it voted before the tally's last vote, and the outcome.

We first excused every slot that was another host's turn. That also excuses two honest hosts that get in each other's way, so a standby that takes a slot for a scheduled
round now owes it. Of the first 55 played drawings after claims came in, two "missed" a round for which the acting host had no proposal: the lab's
proposers took the opener of the last good tally for acting, and hosts take the opener of the newest round. Now every host that may be acting proposes.

## Room for messages

The first test put each flow's mean rate on its shortest path, and called a link roomy below half its rate. It erred both ways. It ignored bursts, flooders and the
flows of compromised hosts, and it called a detour roomy even if that was thinner than the flow.

We considered using the bytes that the emulated links really carried, which would be exact. But a mesh that fills its links with retries would then excuse itself,
and that is the fault that we look for. So the test works from the scenario alone.

Its first placement was greedy: shortest paths, and then one pass of detours. That excused flows which fit after two moves, and at a full cut it owed whichever flows came first in the list.

| Exact question | |
| --- | --- |
| Do all flows fit, each on one path? | Bin packing, so no answer in bounded time |
| Can the others get out of this flow's way, whatever happens to them? | Owes every flow at a cut that is three times overloaded |
| **Is the flow clear of overload when all are split over paths so as to overload least, and none counts for more than it?** | Convex, so it has one answer. It owes every flow whenever any placement fits, and at a full cut those within their fair share |

Splitting the others can only add debts. The answer is found by moving flows until none gains, to within 0.5% of a link. A verdict at one rate is reused for flows that it implies, which
we have checked at a single cut and not proved for every graph. A flooder is given one sender's share and no more, since links are meant to be fair by origin.

## The disk figure was 2.7 times too high

`cost.disk_bytes_per_s` came from `write_bytes` in `/proc/PID/io`. One host of 13 at full message load, traced for 12 s:

| Count | MB |
| --- | --: |
| Bytes passed to write calls | 4.78 |
| The same in 4 KiB blocks, once for each sync | 5.30 |
| `write_bytes` | 13.03 |

Rounding to blocks, our first guess, explains only 11%. The kernel adds the size of a whole cached folio whenever a clean one is touched, and a file that was written in
large pieces, as the write-ahead log is when it grows, is cached in large folios. A loop of 300-byte writes and syncs was charged 80 kB each in such a file and 4.4 kB in a
sparse one, while the whole device, other work included, wrote 36 and 34 kB for each. So the system calls tell the truth, and the lab now counts their blocks.
