# NG8: An old missed amount pages falsely in a later event

State: fixed

Found by a model-run test of the gateway, after it was changed to work from the set of saved orders. Version 3 did not have it.

- **Cause.** Any earlier claim for more raised the alarm, also one of an event that was over.
- **Fix.** It pages only if it is of the same event, was still in force, or is an operator's of the last hour.
- **Test.** `TestAmountThatWasMissedInAnEventThatIsOverPagesNoLaterOne`.
- **Cost.** None.
