# QC4: after a left branch, a queued message vanished with no gap

State: fixed

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** The left branch had moved a sender, which queued "close" on its new host. After `--leave-branch` the receiver got neither that nor a gap. In another run, a fresh message became a gap at a restart of its host.

**Cause.** A receiver's host takes gaps only from a sender's former hosts, and orders its messages by the manifest of its last move. The kept branch had neither that host nor that move.

**Fix.** `--leave-branch` refuses a folder with data until the kept branch has had the agent on that host too, and has moved it no earlier than the left one. The message is then one that a moved sender left behind.

**Test.** `TestNoBranchIsLeftThatAloneHasMovedAnAgent`. The first script is refused. A copy that does as the refusal says gets the gap, late, since it starts that host last ([FM3](FM3-queued-message-vanishes.md)). The second effect was not run again.

**Cost.** One or two more manifests on the kept branch.

**Not built.** Taking gaps from any host. A stolen one could then make them up for every sender.
