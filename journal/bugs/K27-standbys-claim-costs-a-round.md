# K27: a standby's claim costs a round

State: open

Known issue (Voting): A standby's claim can make the acting host refuse a round, though the standby then opens none.

Found by a model-run review of version 5's manual, journal and tests.

It was seen once, in [a run on many machines](../slow-hosts-at-full-size.md). That run was not repeated. Two simulated meshes of 773 and 845 hosts missed none of their 154 owed rounds.

- **One cause,** shown in the simulator. A standby that refuses a proposer claims the next slot for it. The acting host yields that slot, whether or not the proposer comes back. Nothing shows that this was that run's cause.
- **Not tried.** The standby could give the slot back after a moment. A round that names the slot would have been refused by then.

`TestKnownIssuesOfRoundsAndTerms` has an expected failure and a control under this id.
