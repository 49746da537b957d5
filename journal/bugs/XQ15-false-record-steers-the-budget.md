# XQ15: a false record steered the budget

State: fixed

A lead of a model-run review of version 5, shown on simulated hosts.

- **How it shows.** A liar sends a voter a false record. The voter's budget counts that round as ended in time, so liars in turn could keep an overloaded mesh from cutting its load.
- **Cause.** `round/learner.go` ended the round before the record's check, so that the wait for the check would not count.
- **Fix.** It notes the time, and ends the round as of then once the record has passed.
- **A first try** did only that. A review during the check then took a saved round for a miss, and `late-replies` had a round refused. So a host that holds the round's lock counts it as ended while the check lasts, and takes that back for good if the record is false.
- **What a liar keeps.** One check's time, once for a round that lacks only its last step.
- **Test.** `TestFalseRecordEndsNoRoundInTheBudget`. The effect on an overloaded mesh was not played.
