# KS4: restoring a copy of the key file revived a credential that was replaced

State: limit

Known issue (Dealing with an intruder): A host that is put back from an image of its disk, which looks like a plain start, takes a replaced credential again while every neighbour that knows of the replacement is out of reach, or takes over 10 s to answer.

**Found** in the manual's own table of restores, and shown on real hosts by a model-run test of access.

**Cause.** Replacements were recorded only in the key file.

**Fix.** The store keeps a copy, which is synced before `--replace` ends. Each neighbour keeps one too, under a MAC, and hands it back at every new connection (`protocol/escrow`).
The host goes by all of them, and appends to the key file what that lacks. A copy that adds no replacement is passed over, so no neighbour can undo one.

**Tests.** `TestRestoredKeyFileRevivesNoCredential`, `TestNeighbourEndsACredentialThatARestoredFolderRevived` and `TestNeighbourCanNeitherForgeAReplacementNorUndoOne`.

**Cost.** A port, and up to 32 KiB for each neighbour. A host that has replaced a credential sends its copy to each neighbour every 30 s, and gets it back. Neighbours learn whose credentials were replaced.

**With `data/` lost,** the host takes no credential until its neighbours have answered: see [blank-hosts](../blank-hosts.md). `TestRestoredKeyFileRevivesNoCredentialOnALostDiskWithNoNeighbour`.

**With both restored,** the folder is byte for byte one in which nothing was replaced. That was long taken for a hard limit. But no program that restores a file can set its ctime back.
The store notes the key file's ctime while the host runs. If it differs at a start, the host waits as with a blank store. `--all --replace` ends that wait on a host that is cut off. `TestRestoredFolderRevivesNoCredentialWithNoNeighbour`.

**A host that knows of its restore** waits for every neighbour that is not quarantined, however long, and across restarts. Its status names them. The signs are a blank store, a changed ctime, and a disk that is behind its voucher.
It used to give up after 10 s, or at once on a dead neighbour. `TestHostThatKnowsOfItsRestoreAwaitsEveryNeighbour` and `TestRecoveredHostBesideADeadNeighbourTakesNoCredentialUntilAllAreReplaced`.

Four starts have such a sign and another explanation, and wait only as after a boot. A rotation changes the key file, so the store notes whose key it held (`TestRotationIsNotTakenForARestoreBesideADeadNeighbour`).
A store that is vouched for has all replacements, whatever became of the file. A store that cannot be opened is not lost. Leaving a branch withdraws the voucher.

The cost: beside a dead or mute neighbour, someone must replace all credentials or revoke it. That also meets a host whose whole store was set aside for damage, or whose key file got a `chown` while it was off, where nobody may be at hand. There agents may still read rounds ([KN10](KN10-damaged-host-gives-its-gateway-no-order.md)).
The test of damaged files made its bystanders' folders without `unstarted`, so they waited for neighbours that never run. They now have that file, as after `enrol`. Its victim and its checks are unchanged.

**The first neighbour to answer** may have missed the replacement, or have no store. With no sign of a restore, the host waits for each other one that is linked, or that the watch does not call out of reach, for up to 10 s.
One whose link is down is asked through the mesh. A relay could forge "none", so such an answer adds replacements and ends no wait. `TestRestoredHostAwaitsEachNeighbourThatCanBeHeard` and `TestNoNeighbourHoldsUpARestoredHostForLong`.

**During the wait** a replaced credential could still make every call of a viewer, as the outside check found. Only status, readiness and metrics stay open now.

**After a boot** the host waits too, since an image keeps the ctime. A neighbour with no store may end that wait, or a blackout and one bad disk would keep a gateway from shedding. The cost: a machine that boots while it is cut off refuses its agents until it has a link. `TestMachineThatHasBootedTakesNoCredentialUntilANeighbourHasAnswered`.

**With no boot,** a snapshot or a folder that was moved aside keeps the ctime too. But a replacement now moves [the voucher](../vouchers.md) on, so such a disk is behind the machine's memory, and the host waits. `TestFolderThatIsMovedBackWithNoBootRevivesNoCredential`.
A start with no fresh voucher, as in a new container or after a minute's stop, has no sign either way. It waits for the neighbours that can be heard, and serves its agents after 2 s if there is none.

**Failed attempt.** Treating every start with no fresh voucher as a boot. A host that had been stopped and came back alone then refused its agents, which broke `TestReceiverGetsAGapForWhatExpiredWhileItsHostWasDown` and `TestTallySavedUnderClocksThatRanAheadIsNotInForce`.

**Cost of the waits.** At such a start a dead neighbour holds up the host's agents for 1 s, or until the mesh reports it down. One that is mute, or whose link alone is down, holds them up for 10 s. A restart within a minute waits for nobody.

**What stays** is an image that nothing tells from a plain start. In one run a neighbour that knows of a replacement is down or very slow. In the other nothing was replaced, and that neighbour is dead for good, or stolen and mute. The disk and all that is heard are the same.
The first wants the credential refused. The second wants it taken, or one bad host would keep all its neighbours from voting after a blackout. `TestRestoredHostRevivesNoCredentialWhileAllWhoKnowAreDown` is the expected failure.
