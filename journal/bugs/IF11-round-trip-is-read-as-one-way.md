# IF11: a round trip was read as a delay one way

State: fixed

Found by a model-run test with other people's sheets.

- **How it showed.** 600 ms under "Latency (round trip)" was declared as 600 ms.
- **Cause.** A heading's brackets counted for nothing if the cell had a unit.
- **Fix.** Such a figure is halved.
- **Test.** `TestRoundTripCountsAsTwiceTheDelay`
