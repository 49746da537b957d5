# RS1: with one of four voters dead, a restart during a handover stops all rounds

State: limit

Known issue (Voting): With f of 3f+1 voters dead, a reboot or a stop of over a minute of another, during a handover, stops all rounds until a dead one returns or is revoked.

Found by the simulator, and shown again by a model-made second reading. Version 4 did not have it.

**Cause.** A voter that starts after its term was replaced may have forgotten a stop, so it votes there only once the others have released it. With one of four dead, too few can.
Version 4 then let it sign the stop, and the next term began. Now it needs [its referees](../referees.md#a-plain-restart-and-a-dead-voter) for that too, or it could void a tally ([KW10](KW10-stop-before-a-far-tally.md)).
A voter that was merely down when the manifest came is in the same place.

**Fix.** A host whose machine stayed on finds a [voucher](../vouchers.md), and then has no new doubts. `TestRestartOnAMachineThatStaysOnStopsNoVotingAtAHandover` has 4, 7, 10 and 13 voters.

**Why the rest stays.** After a reboot, a stop of over a minute or on a new disk, nothing shows the voter what it has signed. The same hosts see the same when voting on would void a tally. [waits-of-terms.md](../waits-of-terms.md) has that history, and the cures that were built.

**What averts it.** `publish` refuses a new term while a voter is down beside the dead one, if its host reaches most of the mesh: `TestNoTermChangesWhileItsVotersAreTooFewToHandOver`.
A voter that lacks its referees says so in its report. `publish` then refuses too, and if the manifest is out, `status` names the hosts that are waited for, while `QmeshHandoverWaits` pages: `TestNoTermChangesWhileARebootedVoterLacksItsReferees`.
Nothing averts a restart after the manifest.

**What ends it.** The dead voter comes back, is revoked, or the handover is forced. It takes 3f+1 voters with f of them dead, so 4, 7, 10 and 13 have it, and 5 and 8 do not.

**Tests.** `TestTermOfFourVotesOnThoughAVoterRestartsWhileItsHandoverWaits` and `TestTermOfFourVotesOnWhenAStoppedVoterStartsWithAManifest`, both expected failures.

A running voter whose key is rotated had the same stall, with no restart after the manifest. Its last incarnation now tells it that it has forgotten no stop:
`TestTermOfFourVotesOnThoughAKeyIsRotatedBesideADeadVoterAndARestartedOne`.

Eight older tests had been given easier faults when referees came. They have their first faults again. Five lose power, and are expected failures that each pass with a voucher.
The one of them on real hosts is `TestRotationWithOneVoterGoneHandsOverAndOldTalliesStillVerify`, and its control `TestRotationWithOneVoterGoneHandsOverAndOldTalliesStillVerifyWithAVoucher`. In `hosttest` a voucher outlives a stop only if the test sets `KeepVouchers`.
Two have a new disk and one a stop of an hour. Those are expected failures, beside their easier forms under new names.
