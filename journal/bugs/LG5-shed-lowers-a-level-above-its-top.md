# LG5: a shed lowered a level from 120 to 30

State: fixed

Found by a model-run test of the connectors, on real hosts.

- **How it showed.** SCADA had set it above the question's top, and the read-back then died.
- **Cause.** A reading above the top was not remembered.
- **Fix.** It is.
- **Test.** `TestShedLowersNoLevelThatWasLastSeenAboveItsTop`
