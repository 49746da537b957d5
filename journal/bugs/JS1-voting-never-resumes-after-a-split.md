# JS1: voting did not resume after a split

State: fixed

Found by a model-run test of version 6. Closing the old slots filled the links, so new rounds failed and added to the backlog. Simulated at 490 kbit/s, a split of 16 s left 0 of 80 later rounds saved.

**Fix.** `round/share.go` has the rules. A backlog gets one slot in one turn of four. It goes faster only where every rate is declared or closers' steps are quick, and then takes a quarter of the thinnest declared link at most.

Each of these was needed, and was found by counting the bytes of each port on the thinnest links that `plan` accepts:

| What still filled the links | Rule | Without it |
| --- | --- | --- |
| Closers listed the missing after 0.4 s, and each list is a flood | A backlog's closer waits a deadline first | Four hosts lost 7 of 250 rounds |
| Every voter told every closer, blamed its path for the silence, and searched for another | While closers are heard, two voters and the opener tell them | Rounds of 20 s took 15 to 20 s for good. Notices and searches were a fifth of all bytes |
| The last four slots of each authority were no backlog, and all went at once. Steps then took 5 s, and each turn added a rival | Only the newest go at once. A closer's time follows the last step's | 33 of 160 rounds were lost, long after the healing |
| A single closing was quick, by pure transmission time, so four began at once | As many run at once as have been quick in a row | Four hosts had 6 of 220 rounds late |
| Where the plan asks least of a link, even one after another was too much for those last slots | They keep to the backlog's turns | Up to 40 of 90 rounds were late, in a model-run second test |
| A manifest that declares a hundred times the true rate | After a slow round the rates do not count for 64 periods | No round was saved again |
| Peers showed all their open rounds again for each gap | A page leaves them out once the asker has eight | Not measured by itself |

**On ten real hosts,** once, at the 544 kbit/s that `plan` now asks: after a split of 90 s, 39 of 40 rounds were saved in the first 20 s, and all 160 after that. Other work filled the cores, and during the split some slots were left out for lack of processor time.

**Wrong guesses.** [The first design](../patches/closing-share-and-missed-outcomes.patch) timed whole closings. That took in the wait for a record's check, and a closer's allowance for floods, so fast links looked thin.
A closer also kept to the least share while any voter had not answered it, or for 64 periods after a slow round. One full disk, or an opener that failed every round, then let a backlog grow on idle links (`TestBacklogDrainsOnIdleLinksWhileRoundsGoOnFailing`).
Timing the last step alone is fooled by a voter that is behind, and hears two steps in one frame. A duty cycle needs no rates at all, but cannot keep up where every round fails for its links' delay.

**Cost.** Where rates are not declared and a step takes over a thirtieth of the deadline, the backlog of a split lasts about four fifths as long as the split did.

**The last round in a hundred.** At the least rate, meshes whose rounds take three trips still had late ones. Holding closers back after a third of the deadline, or for two periods, only moved those.
Each rule below came from the bytes by port again. The counts are of 20 rings of 5 to 12 hosts, with rates declared and not: about 1,800 rounds a seed, from three periods after the healing.

| What still filled the links | Rule, added to those above | Late, by seed |
| --- | --- | --- |
| | None | 24 |
| A closer began in the opener's mode, so a backlog doubled the floods of slow rounds | A backlog's closer tries routes first | 8 |
| Fetches of slots that nobody has | They wait for slow rounds | 10, so no gain shows by itself |
| After slow rounds all voters took the pause for silence, and sent notices | Slow rounds explain a pause | 3 |
| Hosts beyond the split learn of the slots one by one, and closed each in haste | Beside slow rounds, any old slot that a host has not followed is a backlog's | 6; 0 |
| Links counted as wide because they were declared, however thin | Only if their share carries more than the backlog's turns | 0; 0; 2; 0 |
| *From here the split ends with a slot, which is 0.6 period stricter* | | 2; 0 |
| The closers of the split's last 16 s all flooded when it healed | A backlog's closer ends its lists after two deadlines | 0; 0; 0; 1, and 0; 0 on a later build |

Stopping those closers altogether once they had a quorum gained nothing (0; 2). Nor did patience for every old slot (1; 0; 0).
The one late round of those last 11,000 had no declared rates, which `plan` assumes.
With 1% loss on three fresh seeds, none of 2,519 was late with declared rates, and one of 2,738 without. Three splits of 10 minutes, declared and lossy, had none of 1,024 each. The plan had by then been fitted again, and asks 2 to 8% more of these links.
Where processors are short, [the backlog still comes first](../peaks.md).

**Pages of open rounds.** An unrelated change of timing made two rounds late again. In the seconds after the healing, history took as many bytes as the rounds.
Each host beyond the split asked several peers at once, and each showed all 30 open rounds in 8 kB, though eight keep closers busy. A page now shows eight.

| Nine tight meshes, no declared rates, seeds 0 and 5 to 9 | Late, of about 640 | Over 2 s, with the first three periods | Over 1.5 s |
| --- | --- | --- | --- |
| Before | 2, 0, 2, 0, 0, 0 | 11, 5, 14, 6, 7, 1 | 28, 23, 28, 20, 28, 21 |
| As many as a host lacks of eight | none | 1 each | 11, 17, 17, 10, 21, 15 |
| **Eight** | none | 1, 1, 2, 1, 1, 4 | 15, 12, 12, 12, 25, 17 |

Seeds 1 to 4 had none late with either of the first two. The second cost fast links 2 s of 3.6, in half of the seeds: a closer that notices had told of four slots was shown those same four, which were too new to take up.
We first blamed the page's size, and had a host ask for more after a quick one. That changed nothing.

**Tests.** `round/share_test.go`: 17 splits of 4 s to 10 minutes, and nine tight meshes with rates declared and not. Every round that opens three periods after the healing must be saved in time.
`TestBacklogThatDoesNotCloseIsTakenUpAFewSlotsAtATime` now allows one slot at a time, where it wanted two to four.
