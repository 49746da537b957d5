The pauses, and how a check answers, are replaced by [verdicts-of-checks.md](verdicts-of-checks.md).

# A lie about a lie must stay small

A host signs a vouch for each proof that it passes on, and a vouch for a false proof is itself an offence. The plain form is "this
proof is true", refuted by the vouch and the proof. Then a colluder vouches for a false *refutation*, whose refutation holds it whole,
and so on. Any limit on size or depth leaves a last level at which lying is free, since the answer would be over the limit.

Options, all worked through on paper:

| Option | Why not |
| --- | --- |
| Limit the depth, and make going over it an offence | A lie at exactly the limit cannot be answered |
| Refer to the inner proof by hash | The proof no longer stands alone |
| Let a false vouch go unpunished at depth two | Colluders get dear checks for free |
| A vouch lists flat claims | Chosen |

Every proof comes down to at most two facts: a piece of evidence has some verdict, and one vouch is validly signed. So a vouch lists
those, and a refutation is one vouch and one fact, at most 272 bytes more than the largest evidence. A test lets liars turn any vouch
against any fact 3,000 times, and checks that each gets a verdict and that the honest host is never the culprit.

Each claim names the newest manifest that it was judged with, and is judged again with only those. That was meant to close the escape
of citing a manifest that nobody has. It also means that a check whose verdict wrongly changed with a later manifest could not convict
the honest hosts that had vouched for it.

## Fair shares

Neighbours take turns, and only *wasted* checks are charged for: 200 ms each. Useful checks need no limit, because there is one for each
culprit. So a removed host that is the last path can still pass on 30 true proofs at once.

All checks first ran beside the loop, one at a time. With `fifty-colluders.toml` on separate machines, proofs took 672 ms at the median
and 1,224 ms at worst to reach every host, against a goal of 500. The guess was that 25 proofs queued at each hop for their trips to the
worker. Since a2d2295 only pairings leave the loop. A small version on grid118, on a crowded machine, could not tell the two apart:
medians of 219 and 293 ms before, 234 and 185 ms after. The change stayed because it has fewer steps between arrival and departure.
