# XH1: id is saved on both sides of a handover

State: open

Known issue (Voting): Id is saved on both sides of a handover.

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault, default settings. A manifest moves the votes to five other hosts, 100 ms away. The acting host and a standby with no vote propose one dated id in the old term's last slot, the acting host 60 ms before it ends. Agents take 0.6 s
- **How it shows.** Two tallies of the id, in the last slot of the old term and the first of the new. Both have a winner, and both verify
- **What is right.** One tally
- **Cause, by reading.** The old voters seal with the round still open (`history/debt.go`, `seal`, `openWhenSealed`), and go on to endorse it. The new voters copy only its motion, and take the ids for whole (`history/conclude.go`, `concludeIDs`). `round/ids.go`, `repeats`, counts an earlier term's round only if it has a tally. The standby has not heard the motion yet, and waits for no comparison (`round/referees.go`, `mayAsk`)
- **Tests.** None yet.
