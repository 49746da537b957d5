# NA9: a barred restore hid the loss of a shed

State: fixed

- **Found by** a model-run test of the clients.
- **How it showed.** The RTU rebooted, and the log said "output confirmed".
- **Cause.** The barred order replaced the shed as what was wanted.
- **Fix.** The shed stays, and the barred order only raises its alarm.
- **Test.** `TestOperatorsPartialRestoreFreesNoOtherBreaker`.
- **Cost.** None that is known.
