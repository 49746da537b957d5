# LG7: the outstation showed an open feeder as closed

State: fixed

Found by a model-run test of field devices on real programs.

- **How it showed.** It was exempt and spared, and its RTU had died.
- **Cause.** "Spared" hid "silent", and was taken for closed.
- **Fix.** Such a row keeps the reason for its silence, and its position and load are lost.
- **Test.** `TestPositionAndLoadAreLostUnlessTheyAreKnownAndTrue`, `TestExemptFeederThatIsNotWiredReadsAsSparedAndTakesNoClose`.
