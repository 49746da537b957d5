# IC7: an outgoing opener lost most rounds while a handover waited

State: fixed

Found by a model-run test of real hosts. About 60 of 200 rounds were saved, and 199 with the fix.

**Cause.** Five places knew an opener by the newest manifest alone: a relay's allowance, a voter's allowance of flooded replies, the choice of a tree, the loan of one, and the watch on neighbours that flood.
The fence looked one manifest back, so a further one and a restart undid that too.

**Fix.** A host that takes part goes by the term in force. A relay cannot know that, so `Relay.SlotsOf` counts the most that a host has opened for, and all three of its users ask it.

**Tests.** `TestOutgoingOpenerKeepsItsShareOfFloods`, and `TestOutgoingOpenerKeepsItsShareAtRelaysThatStartUnderAFurtherManifest`.

**Cost.** A replaced opener may flood as much as before, until it is revoked. A relay that starts rebuilds up to four old manifests.
It looks back no further, so a handover that outwaits four more manifests with new terms is slowed at relays that restart.
