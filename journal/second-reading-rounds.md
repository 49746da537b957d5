# A second reading of the tests of rounds

Model-run, by a reader that wrote none of these changes: [three trips](three-trips.md), [overtime](overtime.md), [the wait for ballots](close-votes.md#one-rule), and [KS3](bugs/KS3-quarantined-host-counted.md).

## Changed tests

| Test | Verdict |
| --- | --- |
| Referees share a third with every quorum | **Weaker, as the promise is:** by hosts, no longer by agents. It now also covers "all the others", and demands a quorum |
| A heavy voter that lost its disk | **Easier:** one liar, where it had two. That is the case that was given up, and it has a new name |
| The simulator's cast | **Easier** in the same way. No excuse was added to the checks of these rules |
| A voter commits after the deadline | Reversed on purpose. The refusal is still demanded after a closer's call and after a restart |
| Five close votes that were expected failures | They have one voter more. With the old numbers two are still late, by about 0.2 s, and the rest are inconclusive in time. `TestRoundOfFourVotersTakesThreeTrips` alone still expects that failure |
| Ballots behind a late abstention | **Easier:** 11 voters. With 10 it passed, and now ends inconclusive after 1.94 s |
| Votes held for a silent agent | **The demand is reversed** on links of 220 ms: inconclusive in time, where it was a late yes. The case with 100 ms is new |
| Close votes on long paths; abstentions | Stricter: no longer expected failures |
| KS3's tally that counts a culprit | Stricter in time, since there is no grace. Weaker in kind: a tally that stands without the culprit may count it however old the proof is. The old test's refused case is among the new ones |

## Attempts to break them

| Suspicion | Result |
| --- | --- |
| A commitment whose sync spans the deadline | It was lost: [JL1](bugs/JL1-commitment-across-the-deadline.md) |
| A late commitment lets an id be saved twice | No, by reading: that rests on endorsements, which still end at the deadline |
| A voter commits late after it has said that it holds no lock | No, by reading: each such answer enters a view, and a restarted voter never lapses |
| Two checks of a false lock overlap, and the second vouches for another | No: a slot runs one check at a time. A storm of notices and false locks in the simulator agreed. That test caught no planted fault, and was not kept |
| Overtime ends 1 s after the deadline | Among 3f+1 voters the fourth trip gets its own. Four on links of 480 ms were saved 2.05 s late |
| 1,500 fresh schedules, from seed 8,810,001, before JL1's fix | No promise broken |

Real hosts were not tried, and the models were not run again.
