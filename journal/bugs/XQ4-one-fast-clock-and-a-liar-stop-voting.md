# XQ4: one fast clock and a liar stop voting

State: open

Known issue (Dealing with an intruder): One fast clock and a liar stop voting.

Found by a model-run test of version 5, on real hosts.

- **Steps.** Of four voters, one honest clock is four hours ahead for 3 s. The faulty standby has that voter endorse invented sums there. Later a manifest changes a rule, and the liar gives no stop.
- **How it shows.** No round is saved after the manifest (watched for 60 s). Every clock is right, and `status` says "able to vote".
- **What is right.** Voting goes on.
- **Cause, by reading.** round/voter.go `onTally` endorses unchecked sums, and `SignedIn` keeps that slot, so term/handover.go `mayStop` refuses until then. The end is KH6's, but that needs a quorum of fast clocks, and this only one.
- **Tests.** None yet.
