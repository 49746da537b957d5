# One breaker for a dispatcher's steps and for the automatic shed

**The problem.** A rotation must open and close breakers that the under-frequency shed uses too. The core had one rule for all orders of a breaker: the newest stands.

| Option | Verdict |
| --- | --- |
| A step is an operator's shed, and its release an operator's restore | Rejected by reading. A release would close what the automatic shed wants open, and the restore after a sag would end a rotation's turn |
| A second core for the steps, on the same breaker | Rejected by reading. There is one permit, and whichever came second would find the breaker open and never earn it |
| Two kinds of task in one core. Each takes back only its own sheds, and the last to let go closes | Chosen. `switchgear/holds.go` has it |

A shed that ended before the permit was earned keeps nothing open. Otherwise a feeder that SCADA once closed would stay off after every later shed.

**Releases are tried again.** A step names all that is off, and is renewed. So each renewal takes up a close that a sag or a dead link has held back. After a lockout only a person's new order does, or clearing it would close the breaker.

**A file that differs.** To page and still trip was rejected: another `trip` point may be the hospital's. Only a different `load` point leaves the breaker in service. The automatic shed goes on whatever the wiring, unless the table exempts the feeder.

**Watching.** To report true positions would make every breaker look stuck, and the dispatcher would make up for all of them. So a gateway that only watches lays its own commands over its readings. Its state has a file of its own, since its permits are false.

**Reports** hold the whole state, so a collector needs no cursor. An operator's is repeated each second, since a dispatcher's host may take the first before `qmesh propose` listens.

| Run | Result |
| --- | --- |
| `TestRotationClosesOnlyWhatAShedOpenedAndShedsNoExemptFeeder`, first 300 stories | 7 failed on a rule of the older test, that no trip follows an operator's restore. Each was a step's trip, which only a release or a close by hand ends. The rule now says so |
| The same, 2,000 stories from seed 250816845 | None fails: 8,077 trips and 2,813 closes by steps. 6 more closes have one of the manual's two excuses |
| The same after [GW3](bugs/GW3-late-reading-earns-a-permit.md), 3,000 from seed 920343676 | None fails: 12,229 trips and 4,327 closes by steps. 9 more are excused |
| The same without the permit, the sag, the other kind's shed, or either check of the table | Each fails within 100 stories |
| `BenchmarkOrder`, 5 gateways of 50 breakers, with their hosts and RTUs on 3 cores; the worst of 3 orders | 238 ms from the tally to the last trip, and 29 MiB. With 2 breakers, 41 ms and 22 MiB |
