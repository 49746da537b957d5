# NG2: A close that is named like a shed is repeated after a restore of the state

State: fixed

Found by a model-run test of the gateway, after it was changed to work from the set of saved orders. Version 3 did not have it.

- **Cause.** Any name with shed, trip or open in it passed for a shed, before the rows were looked at.
- **Fix.** Only the bare verb frees a command. The rest follows from the rows, and of two options that nothing tells apart, both close. A copied state folder again holds back every unfinished order, as in version 3.
- **Test.** `TestCommandThatMayCloseIsHeldBackOnceItsRecordIsLost`, `TestCommandOfUnknownDirectionGoesOnceAndForAnOperatorAlone`, `TestRowsThatOnlyLookLikeStagesAreSentOnce`.
- **It came back** with the converter of old files, which took a lone row for a trip. Such a row is now a close for operators, at the cost of [GV1](GV1-old-row-of-unknown-direction-is-not-shed.md).
- **Cost.** If only operators order a pair such as `start` and `stop`, both are held back after a boot, unless the rows have `closes`.
- **Not done.** To ignore names altogether would hold back `open` after every restart, wherever no gateway proposes it.
