# XH1: id is saved on both sides of a handover

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault, default settings. A manifest moves the votes to five other hosts, 100 ms away. The acting host and a standby with no vote propose one dated id in the old term's last slot, the acting host 60 ms before it ends. Agents take 0.6 s
- **How it shows.** Two tallies of the id, in the last slot of the old term and the first of the new. Both have a winner, and both verify
- **What is right.** One tally
- **Cause.** The old voters seal with the round still open (`history/debt.go`, `seal`, `openWhenSealed`), and go on to endorse it. The new voters copy only its motion, and take the ids for whole (`history/conclude.go`, `concludeIDs`). `round/ids.go`, `repeats`, counts an earlier term's round only if it has a tally. The standby has not heard the motion yet, and waits for no comparison (`round/referees.go`, `mayAsk`)
- **Fix.** A term of other hosts leaves an id to every round that is open in an earlier term, from its motion on (`round/ids.go`). Two more ways led to the same end, and are closed with it. A new voter kept only the first motion that it heard in a slot: it now stores the ids of all. And an old voter could follow another motion after it had shown its slot: it no longer does.
- **Not chosen.** To endorse nothing after sealing is simpler. It would fail every round that is running at a handover, which with a long deadline is many.
- **Cost.** A retry of an id across such a handover fails until the old slot is certified as failed. If that slot is stranded, the id stays taken.
- **Tests.** `TestNewVotersLeaveAnIDToTheOldTermsOpenRoundUntilThatFails`. `model/ids.pml` holds, and breaks without any one of the three rules.

**The simulator finds it,** as the planted bug `IGNORE_AN_OLD_TERMS_ID`: in 4 of 20 draws of one id across handovers.
A first form of that ending found it in none of 30. Its openers were voters, and knew the round. They now have no vote.
