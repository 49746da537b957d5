# RV26: a dead closer's feeders filled the limit, and nothing named it

State: fixed

Found by a model-run review.

- **How it showed.** Its standby saw them closed, and orders fell short.
- **Cause.** Only a feeder's first gateway signs a word, since only that knows whether a trip may yet leave.
- **Fix.** The shortfall names that gateway, and the way out.
- **Test.** `TestOrderNamesTheDeadCloserWhoseWordWouldFreeItsLimit`.
- **Cost and notes.** They still count until it returns or is replaced, as the manual promises.
