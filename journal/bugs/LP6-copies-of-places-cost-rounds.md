# LP6: the copies of places cost rounds on full processors

State: fixed

The fix of [IM10](IM10-moved-agents-passed-proposal-is-saved.md) brought it, and `TestAttackThatFillsFourCoresCostsNoOwedRoundAndNoSlot` found it. No release had it.

**Cause.** A round that takes over 50 ms has its place copied to five hosts. Those packets and their answers went as votes, which leave each relay at once, just when an attack had filled the processors.

**Fix.** The first offer goes as audits do, behind all else. A repeat, after half a second, goes with the votes. Each answer goes as its offer came.
At first all answers went as audits. A busy relay can shed every one, and a keeper that never answers is offered only the newest copy.

The scenario is `overload-attack`, played for 16 s on four cores, with no messages. Each seed has 48 rounds.

| Build | Seeds | Saved, for each seed | Refused | Owed and missed |
| --- | --- | --: | --: | --: |
| 90591010 | 2 to 41 | 45.6 | 4 | 0 |
| Copies as votes | 2 to 71 | 45.3 | 5 | 9 |
| No copies | 12 to 71 | 45.8 | 5 | 2 |
| All as messages | 2 to 61 | 45.3 | 9 | 2 |
| All as audits | 2 to 61 | 45.7 | 8 | 1 |
| The fix, with all answers as audits | 2 to 41 | 45.5 | 3 | 1 |
| The fix | 2 to 41 | 45.6 | 5 | 0 |

**Cost.** A first copy waits at each relay as audits do. So the time in which a lost disk takes the order with it, [OP1](OP1-order-is-forgotten-beyond-its-copies.md), grows from 50 ms by up to 100 ms for each link. If that offer is shed, the newest copy follows after half a second, and older ones after more than a second.

**Rejected.** To copy no place while its round runs would cost nothing, and would stretch that time to a deadline. All as audits would leave a busy host with no copies.

**Wrong guess.** That the longer wait for deciding ballots did it. On seeds 12 to 41, ada14c12 has the totals of 90591010.

**Test.** That test fails without the fix, but it is a poor guard. About one seed in ten has a round refused or missed on every build above, which is [KL9](KL9-signed-floods-fill-the-processors.md), and any change draws anew which. Compare forty seeds.
`TestOlderCopiesReachTheKeepersThoughRelaysShedAllAudits` fails if all answers go as audits.
