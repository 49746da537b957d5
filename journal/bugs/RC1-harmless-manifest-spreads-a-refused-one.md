# RC1: a harmless manifest that was installed by hand spread a refused one before it

State: fixed

Found by a model-run test of the fix of [PB1](PB1-new-host-spreads-a-refused-manifest.md), on real hosts. One host had the refused manifest by hand, and its neighbour that and the next. The last holders of saved tallies took both, and halted.

**Cause.** When the first host had checked the second manifest, its neighbour dropped the note on both.

**Fix.** A host lowers its note only as far as its neighbour's.

**Test.** `TestMemberIsGivenByHandOnlyWhatNeedsNoJudgeOrWhatItCannotDoWithout`, `TestLastHoldersAreNotRetiredByAnythingThatCanBeSigned`.

**Cost.** None.
