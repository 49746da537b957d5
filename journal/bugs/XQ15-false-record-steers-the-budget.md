# XQ15: a false record steered the budget

State: fixed

A lead of a model-run review of version 5, shown on simulated hosts.

- **How it shows.** A liar sends a voter a false record. The voter's budget counts that round as ended in time, so liars in turn could keep an overloaded mesh from cutting its load.
- **Cause.** `round/learner.go` ended the round before the record's check, so that the wait for the check would not count.
- **Fix.** It notes the time, and ends the round as of then once the record has passed.
- **Cost.** A review that comes during the check sees the round as still open.
- **Test.** `TestFalseRecordEndsNoRoundInTheBudget`. The effect on an overloaded mesh was not played.
