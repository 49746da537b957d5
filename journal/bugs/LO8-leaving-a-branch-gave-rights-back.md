# LO8: leaving a branch gave back a right and a credential

State: fixed

Found by a model-run test of the operator's tools, on real hosts.

- **How it showed.** One branch took an agent's right to propose, and ended another's credential by retiring it for a while. `--leave-branch` asked nothing, and both got a motion saved.
- **Cause.** It looked only for agents that the left branch's last manifest has retired.
- **Fix.** It names each credential that the left branch has ended, and each right that it has taken or cut down: to propose, to give orders, to switch a feeder, or to shed one. The kept branch must do the same, or `--trust-again` forgive it.
- **Test.** `TestNoBranchIsLeftThatAloneHasTakenARightAway`
- **Cost.** It also asks where the left branch has only moved or retired an authority.
