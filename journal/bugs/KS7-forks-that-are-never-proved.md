# KS7: some forks that have ended were never proved

State: limit

Known issue (Dealing with an intruder): A twin that runs for a second, or a second log whose witness crashes at once, can leave no proof.

**Found** by reading, and recorded in [guilt-and-keys.md](../guilt-and-keys.md). None of these gives a wrong answer or blames an honest host. The false shares of this row have an account of their own.

| The fork escaped | Cause | Now |
| --- | --- | --- |
| if its two neighbours were apart for 2 minutes | Each dropped the other's half of the proof by age | Fixed. While a partner is out of reach, a neighbour keeps 65,536 more blocks, about 2 MiB, and shows it all ends of runs |
| after over 8 restarts in 2 minutes, with a dropper on each path that is tried | The list of ends is bounded | A limit. Refusing a new incarnation until there is room was rejected: one dead partner would then shut out an honest host that restarts |
| if a neighbour restarted before it had compared | Its window is in memory | Fixed, but for a crash. While a partner is silent, a neighbour writes its heads to disk, and shows them after its next start. It also shows the last head of each neighbour that the last 256 KiB of its own log has |
| if both neighbours restarted | Each stored heads, and not the chain between them | Fixed. While a partner is silent, a neighbour stores its window's spans too: new ones at each visit, and 16 older ones |
| if the forker sent no frame after such a restart | Stored heads came back with its first frame | Fixed. They come back at the start |

A kill loses up to 2 s of that log, and a power cut up to 30 s. The witness then starts with the same disk as in a run with no fork, where it must accuse nobody.
Only a sync before each frame is used would keep the half, and a host with a slow or full disk could then relay nothing.

A twin that lives about a second can still go without an alarm. Its frames then look like those that are in flight at an honest restart, which must raise none.

A rotated host that votes twice under its old key, while a handover waits, loses that key's vote, and every host pages (`TestRotatedHostThatCheatsUnderItsOldKeyLosesItsVoteInTheWait`).
An early vote under that key is no proof: its start was announced under the new one, and a thief of the old could have signed the vote.

**Tests.** `TestForkIsProvedAfterItsNeighboursHaveBeenApartForMinutes`, `TestForkIsProvedThoughTheNeighbourThatSawItRestarts`, `TestForkIsProvedThoughBothNeighboursRestart`, `TestStoredChainStaysBoundedThroughRestarts` and `TestForkIsProvedFromTheLogOfANeighbourThatRestartsAtOnce`. `TestForkIsProvedThoughTheNeighbourThatSawItRestartsAtOnce` loses the log, and is an expected failure.

**Cost.** While a host two hops away is silent, one small write and a sync each 1 to 4 s for each neighbour between them. The spans take about 35 bytes for each block, and no more disk than the window takes memory. There is no new kind of proof.
