# TC1: while a handover waited, `status` passed over the loss of the old voters

State: fixed

Found by a model-run test of the operator's tools, on real hosts. With two of four old voters dead, each host said that "the old electorate votes on". After a manifest that replaced the two, a host outside the electorate exited with 0.
The fix of [RA7](RA7-former-voter-shows-a-frozen-authority.md) caused the first.

**Cause.** `status` counted only the newest electorate, and took one saved round for proof that the old one still had a quorum.

**Fix.** While a handover waits and is not forced, it counts the old voters too. If they are no quorum, a host that votes or opens says that voting has stopped.
Any other host learns of a handover only by asking. It exits with 1, shows the spare as `?`, and says that voting has stopped unless they have handed over.

**Tests.** `TestStatusCallsAnAuthorityStoppedWhoseOldVotersCannotHandOver`, and the end of `TestStatusCallsNoAuthorityStoppedThatVotesOnWhileItsHandoverWaits`.

**A false doubt.** After a move whose old voters had gone, the first `status` on a host outside the electorate showed that doubt, and only a later one was clear. `status` now waits up to 2 s for the voters' answer.
`TestFirstStatusOnAnOutsiderAfterAMoveWhoseOldVotersHaveGoneHasNoDoubt`.

**Cost.** While the doubt is true, a status or a scrape takes 2 s, unless another was made in the last 5 s.
