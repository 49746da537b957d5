# BG4: a dip of 0.3 s left a feeder off

State: partly fixed

Known issue (Switching): A sag or a dead line that outlasts a restore leaves a feeder off, and pages, if its gateway is no proposer and no proposer saw it. Restore by hand.

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The dip came just before a restore could close. The close waited for `clear_for`, and the restore expired. The gateway paged.
- **Cause.** Only the breaker's own gateway asked again, and it was no proposer. Version 5 did not have this fault.
- **Fix.** A dip that is over, and was in all too brief for any proposal, holds no close back. For a longer one, a proposer asks again if its own meter saw it near the end of the restore.
- **Cost.** One more round, even if all breakers had closed.
- **What is left.** A gateway that is no proposer cannot close safely before the restore expires. The proposers see the same as when it has closed.
- **Not chosen.** A message to the proposer. An agent has one receiver, so the gateway would take the messages of any program that receives as it.
  Or to repeat each restore for an hour. A breaker that has paged would then close at any time, with a crew on its way.
- **Tests.** `TestOnlyADipThatCouldBeASagOutlastsARestore` and `TestRestoreThatABriefDipHasOutlastedIsProposedAgain`. `TestFeederComesBackAfterASagThatOnlyItsGatewaySaw` is expected to fail.

**Not yet tried.** A second reading names a further fix: to tell a proposer by another channel than its agent's messages.
A gateway that is no proposer has only its votes and messages, so that needs a further agent for each proposer in the manifest.
