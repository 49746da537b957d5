# KW13: a forced handover voided tallies, or gave a slot two

State: limit

Known issue (Changing the network): A slot gets two tallies if you force a handover while the old voters are alive and cut off. Make sure that they are off.

Known from [what-rounds-cannot-have.md](../what-rounds-cannot-have.md). The late install on an old disk is mended by [FH12](FH12-late-override-undoes-a-tally.md).

**What has no fix.** Old voters that are alive and cut off, without the manifest, see only that others are silent, and must keep voting. To everyone else they look dead, which is
what the override is for. So both terms can save in a slot after the new start. The old term's tally is then invalid by the boundaries, and the hosts that hold it mark it unconfirmed once they are joined again.

**Cost.** See FH12.

**A model-made second reading** tried a wait for the old voters, which never ends if they are dead, and a lease that the office must renew. The lease would end it, but would stop a joined quorum that is cut off from the office, and that must keep voting.
So the limit holds. The voided tally is marked, and `QmeshTallyInConflict` pages with its slot: `TestOldVotersNameTheTallyThatAnOverrideHasVoided`.

`TestKnownIssuesOfRoundsAndTerms` has an expected failure and a control under this id.
