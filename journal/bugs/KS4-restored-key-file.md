# KS4: restoring a copy of the key file revived a credential that was replaced

State: partly fixed

Known issue (Dealing with an intruder): A restored host takes a replaced credential again while every neighbour that knows of the replacement is out of reach, or takes over 10 s to answer.

**Found** in the manual's own table of restores, and shown on real hosts by a model-run test of access.

**Cause.** Replacements were recorded only in the key file.

**Fix.** The store keeps a copy, which is synced before `--replace` ends. Each neighbour keeps one too, under a MAC, and hands it back at every new connection (`protocol/escrow`).
The host goes by all of them, and appends to the key file what that lacks. A copy that adds no replacement is passed over, so no neighbour can undo one.

**Tests.** `TestRestoredKeyFileRevivesNoCredential`, `TestNeighbourEndsACredentialThatARestoredFolderRevived` and `TestNeighbourCanNeitherForgeAReplacementNorUndoOne`.

**Cost.** A port, and up to 32 KiB for each neighbour. A host that has replaced a credential sends its copy to each neighbour every 30 s, and gets it back. Neighbours learn whose credentials were replaced.

**With `data/` lost,** the host takes no credential until a neighbour has answered: see [blank-hosts](../blank-hosts.md). `TestRestoredKeyFileRevivesNoCredentialOnALostDiskWithNoNeighbour`.

**With both restored,** the folder is byte for byte one in which nothing was replaced. That was long taken for a hard limit. But no program that restores a file can set its ctime back.
The store notes the key file's ctime while the host runs. If it differs at a start, the host waits as with a blank store. `--all --replace` ends that wait on a host that is cut off. `TestRestoredFolderRevivesNoCredentialWithNoNeighbour`.

**The first neighbour to answer** may have missed the replacement, or have no store. The host waits for each other one that is linked, or that the watch does not call out of reach, for up to 10 s.
One whose link is down is asked through the mesh. A relay could forge "none", so such an answer adds replacements and ends no wait. `TestRestoredHostAwaitsEachNeighbourThatCanBeHeard` and `TestNoNeighbourHoldsUpARestoredHostForLong`.

**During the wait** a replaced credential could still make every call of a viewer, as the outside check found. Only status, readiness and metrics stay open now.

**After a boot** the host waits too, since an image keeps the ctime. A neighbour with no store may end that wait, or a blackout and one bad disk would keep a gateway from shedding. The cost: a machine that boots while it is cut off refuses its agents until it has a link. `TestMachineThatHasBootedTakesNoCredentialUntilANeighbourHasAnswered`.

**With no boot,** a snapshot or a folder that was moved aside keeps the ctime too. But a replacement now moves [the voucher](../vouchers.md) on, so such a disk is behind the machine's memory, and the host waits as after a boot. `TestFolderThatIsMovedBackWithNoBootRevivesNoCredential`.
A start with no fresh voucher, as in a new container or after a minute's stop, has no sign either way. It waits for the neighbours that can be heard, and serves its agents after 2 s if there is none.

**Failed attempt.** Treating every start with no fresh voucher as a boot. A host that had been stopped and came back alone then refused its agents, which broke `TestReceiverGetsAGapForWhatExpiredWhileItsHostWasDown` and `TestTallySavedUnderClocksThatRanAheadIsNotInForce`.

**Cost of the waits.** At such a start a dead neighbour holds up the host's agents for 1 s, or until the mesh reports it down. One that is mute, or whose link alone is down, holds them up for 10 s. A restart within a minute waits for nobody.

**What stays.** In one run a neighbour that knows of a replacement is down or very slow. In the other nothing was replaced, and that neighbour is dead for good, or stolen and mute. The disk and all that is heard are the same.
The first wants the credential refused. The second wants it taken, or one bad host would keep all its neighbours from voting after a blackout. `TestRestoredHostRevivesNoCredentialWhileAllWhoKnowAreDown` is the expected failure.
