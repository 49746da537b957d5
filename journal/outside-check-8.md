# The outside check of version 8

A model that had written none of the code ported the outside checker from `spec/` alone, and added checks of the `pruned` bits, the signed time, `aborted` and proposals in a row. It loosened none.
It found 18 new promises and 25 weaker ones, against 90591010. The known bugs had risen from 55 to 83.

On c7b3c103 it made 26 runs on two full cores, where no promise of time could be judged. They showed no loss and no wrong result, and the small bugs ZA1 and ZA2.

These ran on d48cfcef, on one machine of 32 cores. Only [four fixes of messages](bugs/ZA3-late-fixes-of-messages-are-undone.md) have been undone since.

| Part | Hosts | Faults | Tallies | Messages | Checks that held |
| --- | --: | --: | --: | --: | --: |
| Intruders and manifests | 25 | 42 | 232 | 43,309 | 74 of 74 |
| Proposals in a row | 6 | 26 | 184 | 0 | 41 of 41 |
| Every kind of client, with pruning | 10 | 39 | 393 | 18,173 | 141 of 141 |
| Messages and disks | 5 | 67 | 0 | 15,659 | **24 of 25,** which is ZA3 |
| Eager openers | 13 | 25 | 103 | 109,137 | 76 of 76 |
| A manifest every few seconds | 9 | 31 | 85 | 13,042 | 88 of 88 |
| Restarts and a new disk | | | | | 5 of 5 |

It plays no gateways, forced handovers or TLS.

- **The upgrade.** A mesh of 90591010 with five gateways and an order in force went forward, back and forward under load, with nothing lost and no wrong move. It passed twice on c7b3c103 and twice on d48cfcef, once each with a host killed in every switch.
- **The 299 cases of earlier bugs.** On c7b3c103 one showed its bug, which became ZK1. Another 25 needed a repeat on a less busy machine, or a change of their set-up that no second reader has checked.
  On d48cfcef 292 were right and none showed its bug. Seven lacked a tool on that machine.
- **Fresh nights** are in [their own file](switching-nights.md). Of the first 25,000 fresh schedules two failed, as they do on c7b3c103. They are with OP1 and K23.
