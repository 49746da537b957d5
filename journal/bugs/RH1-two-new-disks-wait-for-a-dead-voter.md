# RH1: the simulator demanded a round of two new disks that must wait for a dead voter

State: fixed

Found by a model's run of fresh simulated schedules, as seeds 1900000537, 1900011294 and 1900018292. A healthy host could not open a round, since it was copying the saved ids.

**Cause.** Two of four voters had lost their disks, and a third was dead or behind a liar. Those three are a quorum, and may have saved an id that the fourth never heard of.

**Why the hosts must wait.** The three that are up see the same whether or not that happened. To vote is to save such an id twice, as in [FH11](FH11-id-saved-again-while-copying.md).
`status` names the voter that they wait for, and they vote once it is back or revoked.

**Fix.** The simulator demanded a round there. If such a quorum exists, and a voter with a new disk says that it waits for an absent one, it now brings the absent back. It then demands all that it did before.

**Test.** `TestTwoNewDisksWaitForADeadVoterAndNameItUntilItIsBackOrRevoked` runs both cases, and the seeds are among those that once failed.

**Cost.** None.

Since [dated ids](../referees.md), such hosts do save new ones, and the simulator demands that.
