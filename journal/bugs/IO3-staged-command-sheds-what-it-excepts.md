# IO3: a newer `qmesh` shed the feeder that it was told to spare

State: fixed

Found by a model-run test of the operator's tools.

- **How it showed.** At a host of version 6, `shed --except` tripped that feeder, and exited with 0.
- **Cause.** The host dropped the fields that it did not know.
- **Fix.** The command refuses a plan that does not spare each of them. A directive that the host does not know is `NOT DONE`.
- **Test.** `TestShedIsRefusedIfTheHostsPlanLeavesOutItsExcept`, `TestDirectiveThatTheHostDoesNotKnowIsNotDone`.
