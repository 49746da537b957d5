# A second reading of scopes

A model-run reading of rings, homes, the fence and the widening of calls, by one that did not write them. Nothing ran on real hosts.

- **Found:** [JA2](bugs/JA2-answers-to-searches-shut-the-fence.md).
- **Played:** 33 seeds of `grid300` with 10 regional authorities of 16. Each had 14 voters that drop votes, 4 hosts that search without end, 5 central forgers, and 3 openers killed for 5 s. No promise was broken. No play had a handover.

These tests were written for scopes, and then made easier. None of them is in a release.

| Test | Change | Verdict |
| --- | --- | --- |
| `TestDroppersInOneRegionCostNoRoundAndLittleFarAway` | Its case of an exhauster went. A far host's bytes may grow 1.55 times, not 1.2, behind 5 droppers and not 3 | Weaker, and left so. No play in the package's test of regions now bounds what a liar costs far away. `TestLiarGetsOnlyASmallFixedShareOfOtherRegions` bounds only its floods |
| `TestSilentVoterCostsOtherRegionsLessAndLess` | 15 calls may leave the region in the first minute, not 8 | Weaker for that minute. The second still allows one |
| `TestLiarGetsOnlyASmallFixedShareOfOtherRegions` | It wants less to pass at home | It follows the new fence at home. The bound abroad is as it was |
