# XQ4: one fast clock and a liar stop voting

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** Of four voters, one honest clock is four hours ahead for 3 s. The faulty standby has that voter endorse invented sums there. Later a manifest changes a rule, and the liar gives no stop.
- **How it shows.** No round is saved after the manifest (watched for 60 s). Every clock is right, and `status` says "able to vote".
- **What is right.** Voting goes on.
- **Cause.** round/voter.go `onTally` endorses unchecked sums, and `SignedIn` keeps that slot, so term/handover.go `mayStop` refuses until then. The end is KH6's, but that needs a quorum of fast clocks, and this only one.
- **Fix.** In a slot over 30 s past the last in which it knows a quorum to have been, a voter checks a tally's sums before it endorses or commits (`round/far.go`). True sums show that a quorum's clocks were there too, which is [KH6](KH6-liar-withholds-its-stop.md).
- **Cost.** One check of the sums on the round's path, for an authority whose rounds are over 30 s apart. To check always would double a busy voter's pairings. A clock that is under 30 s ahead, with a liar, can still hold up a handover for that long.
- **Tests.** `TestOneFastClockAndAnInventedTallyHaltNoAuthority`.
