# NH3: after an upgrade, a new disk waited for former voters that were switched off

State: fixed

Found by a model-run test of the changes to history. The fix of [FH1](FH1-moved-authority-leaves-its-history.md) brought it in.

**Cause.** An earlier release's disk does not show that it has copied the former term, so nobody answered for that term's ids until its voters had been heard or revoked.

**Fix.** Such a disk says in which term it was upgraded. That term already votes by the ids that those disks hold, so a new disk takes their word for the ids once the former voters have had 2 s, and passes it on.
It calls itself whole only when the former voters have been heard.

**Test.** `TestNewDiskVotesAfterAnUpgradeThoughTheFormerVotersAreOff`.

**Cost.** One more number in each page.

**What was left in version 4.** An id of the last day that the earlier release never copied to the new term can be saved again while the former voters are off, as it could before the upgrade.
The 2 s do not cause that, since the upgraded disks vote without any wait. `TestUpgradedVotersSaveNoIDThatOnlyTheFormerOnesHold` shows it.

**Why it seemed to have no fix.** No host that is up holds a trace of such an id, so it looks like any new one. The only safe course is to refuse every id until the former voters answer or a day has passed.
An upgrade would then stop an authority that has a quorum, which breaks the promise that honest hosts keep voting.

**Fix of the rest.** The word of upgraded disks is deleted. Ids with no date wait for the former voters, for a day at most, and [dated ones](../referees.md) go on.
