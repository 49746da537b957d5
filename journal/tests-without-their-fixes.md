# Tests without their fixes

**Problem.** The tests of 39 fixes had never been seen to fail. We took each fix out with `go test -overlay`, or in a copy, and ran its test. Each bug's file has the result.

Four still passed with a part of the fix out: ZS2, ZS3, ZS4 and XS5. Each of those fixes has two paths, and its test needed only one. They now cover both.

## Checks that were loose

| Check | It allowed | Now |
| --- | --- | --- |
| The operator's guide | every round to be lost | one in eight, besides those of a measured stall. With none allowed it passed 12 of 12 runs, at a load of 100 to 500. The slack is for what so few runs cannot show |
| A lab whose cheat was not caught | up to four longer runs | those only after a stall or a missed round |
| The API's shares | "no neighbour" at any time | only within 15 s of a stall |
| Stalls | were those of the process | also those of the disk |
| Kills at random | only dated ids | one id in four has no date |
| A follower's `data_loss` after 64 failures | on any host | not on a voter that has run all along |
| A manifest that a simulated host refuses | was never tried again | in the meshes of messages it must be taken in the calm. For the keys of the storm, refusals in the calm have a ceiling |

**Wrong guess.** The retry first asked for the same readmission as the storm had. In 1 of 3,000 schedules that was rightly refused, since the old machine held messages for a receiver that could not read them. It now asks for a rotation, where the judge can hear all of the host's neighbours.

**Not traced.** With far more manifests drawn, 11 of 1,212 such rotations were refused for lack of an answer from a neighbour that was running. That may be the refusal of [KH11](bugs/KH11-seen-once-and-never-traced.md). It is why they have only a ceiling.

**Not done.** Nobody adopts a retried manifest. Seven planted bugs still fall back on a story when their seed misses them.
