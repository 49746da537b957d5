# EL6: a healthy quorum refuses a round after many faults

State: partly fixed

Known issue (Voting): After many crashes, lost disks and changes of voters in a row, a healthy quorum can still refuse a round. Propose again, under a dated id.

Found by a batch of simulated schedules from seed 91000001, at f71701fa. Each breaks L1 by a refusal. They were traced only as far as this:

| Seed | What came before | What the host says |
| --- | --- | --- |
| 91038428 | The whole electorate changed, 12 s earlier | Too few voters can judge an id with no date, as in [K29](K29-id-with-no-date-waits.md) |
| 91054435 | Three disks were replaced within a second, while a fourth host was cut off | History is lost, so nobody can judge an id with no date |
| 91055770 | All keys were rotated, 9 s earlier, in an authority of one voter | Its electorate is still handing over |

At d3151040, seed 730130598 was refused like the second, in one of 40,000 schedules, and was traced.

- **Cause.** A voter with a new disk took two failed slots for stranded ones, and kept their ids as they were pruned. It alone named them to the others. One host's word is not enough to take an id, nor to drop it, so each of them doubted every id of that time, for a day.
- **Fix.** A host doubts only the ids that were named, up to 256 (`history/unvouched.go`). Built into d3151040, that mends this seed and the second.
- **Left.** The names are in memory, so a restart widens the doubt again. On disk they could miss a doubt that the last release had added meanwhile. The first and third seeds are not traced.

Version 7 had two more in 40,000 schedules, which were not traced. In seed 40028346 a voter with a new disk was still catching up after 8 s, in an electorate of two. In 40033240, six manifests and a blackout came within 5 s, and the electorate was still handing over 6 s later.

**Tests.** `TestPrunedIDThatOneHostNamesCastsNoDoubtOnOthers`. `TestPrunedIDThatOneHostNamesCastsNoDoubtOnOthersAfterARestart` is the expected failure of the doubt that a restart widens. The seeds that were not traced have none, since changes to the simulator have turned them aside.
