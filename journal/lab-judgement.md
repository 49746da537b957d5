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
