# PK3: droppers that say that a link is lost cost rounds on long paths

State: open

Known issue (Voting): Droppers that call their links lost can make three rounds late on long paths.

Found by a simulated test of the calls alone, on 118 hosts with three openers, and voters that think for up to 300 ms. Droppers surround one opener. In each round each says that one of its own links is lost.
It has not been tried on whole hosts, since the lab has no such attack. Version 6 has no word of lost links.

| Links, each way | Of 216 rounds under nine attacks, missed | Slowest | With the false word, missed | Slowest |
| --- | --: | --: | --: | --: |
| 4 ms | 0 | 1,124 ms | 0 | 1,748 ms |
| 14 ms | 0 | 1,958 ms | 9 | missed |

**Cause.** The opener takes it for a hub's death (`gather/mend.go`). It calls again by a new tree, which the droppers spoil too, and waits. So its first list leaves at the cutoff, after 667 ms and not 240 to 340.
A call that was mended is not reviewed, so nobody is blamed, and the next round begins with a tree and no floods. An opener believes that three times, and then once a minute.
It costs the round where a flooded step takes about a quarter of the deadline.

**Why it is left.** A mended call that still needs floods could end the excuse. But such calls also follow true deaths at a peak, where floods [bring the collapse](../peaks.md#at-full-size). That needs plays at full size.

**Tests.** `TestDroppersThatSayThatLinksAreLostCostNoRoundOnLongLinks` is expected to fail, and `TestDroppersAloneCostNoRoundOnLongLinks` is its control.
