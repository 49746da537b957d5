# BG4: a dip of 0.3 s left a feeder off

State: partly fixed

Known issue (Switching): A brief dip at the end of a restore leaves a feeder off, and pages, if no proposer saw the dip or it has restarted since. Restore by hand.

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The dip came just before a restore could close. The close waited for `clear_for`, and the restore expired. The gateway paged.
- **Cause.** Only the breaker's own gateway asked again, and it was no proposer. Version 5 did not have this fault.
- **Fix.** A proposer asks again if its meter saw a dip near the end of the restore.
- **Cost.** One more round, even if all breakers had closed. A dip that no proposer sees still ends in a page.
- **Tests.** `TestRestoreThatABriefDipHasOutlastedIsProposedAgain`. The case on real hosts passes.
