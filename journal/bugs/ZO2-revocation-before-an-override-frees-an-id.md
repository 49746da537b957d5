# ZO2: an id was saved twice if the revocations came before the override

State: fixed

Found by a model-run test of the operator's tools, on real hosts.

- **How it showed.** It is the story of [WC1](WC1-id-is-saved-again-beside-a-restored-voter.md), with two manifests. The first revoked the three lost voters, and the second forced the handover. The retry of an id got a second tally.
- **Cause.** The survivors' disks were doubted only once the term was overridden. Between the manifests they had passed for whole, and that stood.
- **Fix.** A term that has not ended, and whose survivors are no quorum, counts as overridden already. Nothing else can end it (`speakFor` in `history/enough.go`).
- **Test.** `TestOverrideThatFollowsTheRevocationsFreesNoID`.
- **Cost.** That of WC1, in this order too.
