# CG4: a contact's bounce doubled a shed

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** One poll read closed, 0.2 s after the contact had opened. An order of 30 MW shed 60, and its restore left 30 off.
- **Cause.** The permit allowed for bounce, but the report called the trip undone for good.
- **Fix.** Reports and alarms pass over the first 0.25 s after a command has shown.
- **Cost.** With a contact that reports only changes, a true move in that time is reported up to 2 s late.
- **Tests.** `TestBounceOfAContactIsInNoReportOrAlarm`.
