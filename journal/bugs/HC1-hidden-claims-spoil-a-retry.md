# HC1: hidden claims can spoil each retry of one proposer

State: open

Known issue (Voting): If the deadline exceeds the period, a rogue standby can fail every retry of one of a host's proposers.

Found by [a model-run check](../last-fixes-checked.md), against "a hidden claim can fail one round, and not its retry" in `spec/limits.md`.
A rogue hid a claim on every slot, and two proposers shared the acting host. With two openers and a deadline of two periods, one proposer's motion failed all of its 10 rounds in 20 slots. Each failed openly.

**Cause.** The rota remembers a loss for the host, and not for the motion. The motion's id is still taken when the host's own slot begins, so the other proposer gets that slot. Its round ends the wait, and the retry opens in the rogue's slot again.

**Reach.** With one proposer, or a deadline of one period, no motion needed over two rounds. The fault is older than the rule that opens a named slot after a loss. That rule made two of 16 mixes with two proposers and the longer deadline worse: a motion needed 7 rounds or more for 3, and 3 for 2.

**Not tried.** The rota could keep the ids that a rival has cost their rounds, and give each the next slot that the host owns.

**Test.** `TestHiddenClaimsSpoilNoRetryOfOneProposerAmongTwo` is expected to fail. It calls the rounds directly, without the queue of proposals.
