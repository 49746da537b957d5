# A stop needs signed readiness

**Problem.** A driver asked both electorates whether they were ready, and only then called for stops. The voters took its word for that. Any host
of the new term may drive, so one liar stopped a healthy term while the next had no quorum, and the authority saved nothing until the next came back.

| Option | Verdict |
| --- | --- |
| Each old voter asks the new ones itself | The square of the electorate in replies |
| A stop that lapses | Safety on a timer |
| The new quorum signs that it is there | Not enough. Where half of the old voters cannot stop yet, the liar stops one of the others, and the term then needs the liar |
| **Both quorums sign, for one slot, and a stop carries both certificates** | Chosen |

It adds no round trip, and costs each voter a share and two sums. A voter signs for, and accepts, only a slot near its own clock. Otherwise a liar could
keep a readiness for later, or collect one for a later date. The slot of the stop itself is free, so a driver can still complete an earlier attempt's.

**Whose word.** A stop rests on a quorum of each term. Readiness promises nothing, so an old disk changes nothing. Liars among the signers can withhold their later
shares, but under a third cannot keep the new term from starting. If they sign for an old term that cannot stop without them, the case in [term-boundaries.md](term-boundaries.md) remains.
