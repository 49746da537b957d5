# FG8: an edited address or an upgrade forgot what was shed

State: fixed

- **Found by** a model-run test of the gateway.
- **How it showed.** A restore was repeated, and 30 was written over an operator's 60.
- **Cause.** The ledger was keyed by the address as it was spelled, and version 2's file has no operator's orders.
- **Fix.** An output with no record takes that of the same point of a device that has gone from the file. Orders that the actuator has finished are entered again at each start, also the last 64 from before the slots that it reads, if the hosts still have them, and one from before the ledger counts as perhaps written.
- **Test.** `TestEditedAddressKeepsWhatItsOutputsHaveDone`, `TestStateOfVersion3KeepsAnOperatorsShed`, `TestStateOfTheLastReleaseKeepsItsHoldItsAmountAndItsCoil`, `TestProposalLowersNoAmountThatALostOrOlderStateLacks`.
- **Cost.** Each start reads those orders again. A new device with the same points as one that was removed in the same edit inherits its record.
