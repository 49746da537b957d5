# XO10: the review did not name a feeder that lost its exemption

State: fixed

Found by a model-run test of evidence and watching.

- **How it showed.** It named five of 13.
- **Cause.** All lists were cut at five.
- **Fix.** Lists of feeders and grants are whole, but for a first table.
- **Cost.** A review can be long.
- **Tests.** `TestEveryFeederAndDispatcherWhoseRightsChangeIsNamed`. The case `review-does-not-name-the-hospital` passes.
