# IV1: a spared feeder that was off read as a shortfall

State: fixed

Found by a model-run test of the console.

- **How it showed.** After a resume the screen had 13.3 MW off for 12, and said that 4.7 were not.
- **Cause.** The sum left out spared feeders.
- **Fix.** A shortfall goes by all that is off.
- **Test.** `TestSparedFeederThatAStandDownKeepsOffLeavesNoShortfall`.
