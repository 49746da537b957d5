Replaced by [two-ways.md](two-ways.md): no flood is held, since [junction-flood.md](junction-flood.md) made floods cheap.

# Holding floods while the tree serves

## The problem

[Flood mode](tree-and-flood.md) cost about 0.12 core a host, and it stayed on long after the tree had moved. In a profile of 118 real hosts under half-droppers, signature
checks in the relay were 23% of the time and the rest of its receiving 16%. Both follow the number of bundles, and a bundle is saved only if none of its replies is flooded.

Counting bundles in `qmesh-lab play` showed who sent them. An attack cuts some voters off, so many votes are close and wait for them until 1.3 s. The last two
steps were then "late", and every voter flooded both, although the tree had just brought a quorum in 60 to 90 ms. A list that rescued one such voter did the same.

Nothing here was measured on separate machines. Each figure is one run.

## What we chose

- **Voters hold their floods** for one step of the tree, if the tree has just brought a quorum (b1a1f1c). The next call cancels them. Relays that turn gain one hold, and no timeout.
- **A quorum by the tree counts as served.** Before, a close vote that needed more kept flood mode on.
- **A tree is judged as a whole**, by Bayes's rule over each relay's pass rate, starting from what is suspected already. Trails no longer clear relays: a half-dropper passes half of the floods.
- **A detour that is as quick as the quorum is not late** (0ad788e). At full size, a tree that had brought 230 replies was blamed for coming after the floods, and two calls later it brought 112. We did not see a full-size run with this change through.
- **No hold for a slow tree** (0bf388d). Without this rule, `attacks-on-thin-links` missed 4 owed rounds over four seeds, and with it none.

Figures for a host and a period, from the simulator. Half-droppers turn at the start of the first period.

| Mesh | Build | Bundles, by period | Signature checks, mean | KiB sent, mean | Owed and missed |
| --- | --- | --- | --: | --: | --- |
| `grid300`, 15 authorities of 120, 10 droppers | ffeb53a | 4.0, 4.0, 5.1, 4.4, 5.8, 5.5, 4.9, 7.3, 5.5 | 1,238 | 641 | 0 of 124 |
| | b1a1f1c | 4.1, 1.4, 0.4, 0.7, 1.7, 1.0, 3.5, 2.8, 1.3 | 733 | 403 | 0 of 125 |
| `grid800`, 40 authorities of 300, 30 droppers | ffeb53a | 7.8, 7.8, 9.7, 9.8, 9.8 | 4,834 | 3,134 | not run to the end |
| | b1a1f1c | 7.6, 7.2, 8.8, 8.3, 8.1 | 4,510 | 2,675 | not run to the end |

On `grid300` the slowest owed round took 687 ms before and 710 after. On 118 real hosts with 12 authorities and 6 droppers, on 8 cores that were full, a host used 0.060 core before
and 0.055 at a7e67c7, and 79 of 96 rounds were saved in time before and 91 after.

**The gain at full size is small.** Thirty droppers cut 185 hosts off from the rest, and with them about a quarter of the openers. No tree can bring those a quorum, so their voters flood at once
for as long as the attack lasts, and nearly every host votes for one of them.

The new judgement, in a model of `grid800` with 30 half-droppers and no timing. The best tree brings about 125 replies:

| Replies by the tree, at call | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --: | --: | --: | --: | --: | --: | --: |
| the fewest relays that explain the losses, then each path alone | 31 | 51 | 70 | 82 | 102 | 109 | 118 |
| the whole tree, with trails that clear relays | 27 | 53 | 61 | 69 | 79 | 92 | 92 |
| **the whole tree** | 29 | 62 | 88 | 104 | 116 | 120 | 122 |
| the same, with no preference for links that floods have crossed | 33 | 63 | 87 | 105 | 117 | 123 | 124 |

The last needs eight calls against relays that drop everything, where the others need two.

## What did not help

Slow hosts still collapse. These runs are of `grid300` with 30 authorities and 10 half-droppers, at `cpu_slowdown = 4`, with the overload signal emulated from each host's priced work.

| Tried | Bundles in the first three periods | Missed of 130 owed |
| --- | --- | --: |
| before | 11.9, 14.1, 14.0 | 47 |
| held floods | 11.7, 14.5, 13.4 | 51 |
| calls say how long the last step took, and voters send two bundles a step of their quickest caller | 9.9, 10.6, 10.9 | 50 |
| the same, with standbys and closers passing that time on | 9.9, 9.8, 9.3 | 49 |

Each also saved two to four tallies as undecided that had a winner. We kept neither of the last two, since a quarter fewer bundles saved no round. A longer gap on overloaded voters changed
even less, probably because only the hubs are overloaded. The first attacked period already loses rounds, and their standbys and closers then add to the load.

Letting only the voters that the tree lost flood, instead of holding, was written but not measured: it costs a whole timeout whenever relays turn, and saves few bundles, since each voter has 15 callers.
Not tried: a second thread for signatures at hubs, and sending replies up a tree to a host on the caller's side, which floods them as one bundle.
