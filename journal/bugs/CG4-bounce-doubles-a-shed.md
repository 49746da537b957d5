# CG4: a contact's bounce doubled a shed

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** One poll read closed, 0.2 s after the contact had opened. An order of 30 MW shed 60, and its restore left 30 off.
- **Cause.** The report called the trip undone for good. And the next poll, which read open again, came after the 0.25 s that the permit allowed.
- **Fix.** Reports and alarms pass over the first 0.25 s after a command has shown. For the permit, a bounce in that time ends with the next poll, if that comes within `confirm_within`. The first part alone left the feeders off.
- **Cost.** With a contact that reports only changes, a true move in that time is reported up to 2 s late.
- **Tests.** `TestBounceOfAContactIsInNoReportOrAlarm`, `TestBounceThatOnePollCatchesEndsNoPermitIfTheNextComesInTime`.
