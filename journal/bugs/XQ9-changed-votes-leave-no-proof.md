# XQ9: changed votes leave no proof

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** A faulty cut vertex changes each vote that it relays, signs its frames, and logs the votes as unproved.
- **How it shows.** No proof, and `qmesh audit` calls its log sound. **This is the known K19,** now with a script.
- **What is right.** `forged-relay`, as in the control.
- **Cause.** block/leaf.go `sentLeaf.offence` passes every `tagUnproved` leaf.
- **Why it could not be mended.** An honest relay logged the same leaf when the host before it died unsigned.
- **Fix.** [Sending ahead of the signature](../sign-later.md) is deleted. Every frame is signed, and has the inclusion proof of each packet that it relays, so a changed vote convicts at the next hop. This was also known as K19.
- **Old logs.** Their unproved and unsigned leaves convict nobody, and `qmesh log` no longer lists or counts those packets. In a running incarnation such a leaf fails a witness's challenge and `qmesh audit`, as a hidden block does.
- **The case, ported.** A relay that changes votes, with or without their inclusion proofs, is convicted. One that marks them with the old tag has its frames refused and its link ended, so no changed vote passes. That leaves no proof, as a drop leaves none, and it fails its audit.
- **Rejected.** Floods could have stayed ahead, since they carry their origin's signature. But those of a neighbour that then dies must be logged unsigned or not at all, and a log could invent them.
- **Cost.** A signature and a check for each frame of votes. For 800 hosts and electorates of 300, `qmesh plan` now asks 0.85 core of the busiest junction, and not 0.77. A vote is read after the messages that came before it on its link.
- **Tests.** `TestAChangedVoteConvictsThoughItsSenderDies`, `TestARelayCanShowWhereEachVoteCameFromThoughItsSenderDies` and `TestHearsayConvictsNobodyButFailsTheAuditOfARunningHost`. The first two fail on the code before the fix, and the third without the check in the audit.
