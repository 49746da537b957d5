# NH3: after an upgrade, a new disk waited for former voters that were switched off

State: fixed

Found by a model-run test of the changes to history. The fix of [FH1](FH1-moved-authority-leaves-its-history.md) brought it in.

**Cause.** An earlier release's disk does not show that it has copied the former term, so nobody answered for that term's ids until its voters had been heard or revoked.

**Fix.** Such a disk says in which term it was upgraded. That term already votes by the ids that those disks hold, so a new disk takes their word for the ids once the former voters have had 2 s, and passes it on.
It calls itself whole only when the former voters have been heard.

**Test.** `TestNewDiskVotesAfterAnUpgradeThoughTheFormerVotersAreOff`.

**Cost.** One more number in each page. An id that the earlier release never copied to the new term stays unknown there while the former voters are off.
