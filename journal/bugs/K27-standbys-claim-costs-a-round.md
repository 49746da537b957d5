# K27: a standby's claim costs a round

State: open

Known issue (Voting): At 800 hosts, a standby's claim once made the acting host refuse a round.

Found by a model-run review of version 5's manual, journal and tests.

It was seen once, in [a run on many machines](../slow-hosts-at-full-size.md). That run was not repeated. Two simulated meshes of 773 and 845 hosts missed none of their 154 owed rounds, so no test shows it, and no fix has been tried.
