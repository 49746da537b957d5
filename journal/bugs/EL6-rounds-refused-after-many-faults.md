# EL6: a healthy quorum refuses a round after many faults

State: open

Known issue (Voting): After many crashes, lost disks and changes of voters in a row, a healthy quorum can still refuse a round. Propose again, under a dated id.

Found by a batch of simulated schedules from seed 91000001, at f71701fa. Each breaks L1 by a refusal. They were traced only as far as this:

| Seed | What came before | What the host says |
| --- | --- | --- |
| 91038428 | The whole electorate changed, 12 s earlier | Too few voters can judge an id with no date, as in [K29](K29-id-with-no-date-waits.md) |
| 91054435 | Three disks were replaced within a second, while a fourth host was cut off | History is lost, so nobody can judge an id with no date |
| 91055770 | All keys were rotated, 9 s earlier, in an authority of one voter | Its electorate is still handing over |

**Test.** `TestSchedulesThatStillFailKeepEveryPromise` is an expected failure. A change to the simulator can turn these seeds aside.
