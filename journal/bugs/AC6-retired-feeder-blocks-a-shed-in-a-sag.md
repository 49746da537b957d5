# AC6: a retired feeder blocked a shed in a sag

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** A shed feeder's row is deleted (the manual advises against that). In a sag 24 MW are ordered.
- **How it showed.** Voters hold it, exit 2, and 6 MW are off.
- **Cause.** As in XD19, the step left it out, so voters saw a close.
- **Fix.** Steps keep it, and voters pass over feeders that the table no longer lists.
- **Tests.** `TestFeederThatHasLeftTheTableIsNotReleasedAndHoldsUpNoShedInASag`. The case was not run again on real hosts.
