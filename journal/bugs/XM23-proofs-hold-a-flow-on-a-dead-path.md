# XM23: proofs that kept coming held a flow on a dead path

State: fixed

Found by the lab, in `scenarios/drawn/heal-at-a-slots-start`, when a fix of [BC2](BC2-withheld-confirm-ends-later-messages.md) changed its timing. It was not tried on real hosts.

- **How it showed.** Ten messages expired about 5 s after a partition had healed, though a path of three hops worked. Their senders were told.
- **Cause.** The partition had left that path suspect, so the router named one through a quarantined relay. The host was also catching up on proofs, and heard of seven changes in 3 s. At each, the channel forgot that path without a word, got it from the router again, and began its timeout anew.
- **Fix.** A path that is left so, and has never answered, counts as failed (`Channel.leaveConvicts`). With this alone, the build that failed the scenario passes it.
- **Cost.** None that we measured.
- **Tests.** `TestProofsThatKeepComingHoldNoFlowOnADeadPath`.
