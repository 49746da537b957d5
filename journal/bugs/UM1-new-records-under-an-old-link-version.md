# UM1: two builds with different records took each other's links

State: fixed

**Found by** a model's reading of the changes since 76b96604, and by a model-run test of a mixed mesh (UA8).

**How it showed.** The fix of [TA2](TA2-receiver-moves-and-a-disk-is-lost.md) added two kinds of mail record, which a host of 76b96604 takes for malformed. Both builds spoke `qmesh/4`.
So a mixed mesh ran until a receiver moved, and then began a channel again every 10 s. A message of 900 kB on a slow link never came.

**Fix.** Links speak `qmesh/5`. In a mesh of two old and two new processes, the new ones logged `the neighbour runs another release`, and the old ones `tls: no application protocol`.
Nobody was suspected. Once all were upgraded a round was saved, and a message that had waited came.

**Test.** `TestHostsOfTwoReleasesRefuseEachOtherAndSayWhy`.

**Cost.** Rounds stop during the upgrade from 76b96604.
