# GA3: to spare a feeder in a stand-down shed one too many

State: fixed

Found by a model-run test on real hosts.

- **How it showed.** With 12 MW off, `shed 12 --except` one of them planned to restore it, and said that 12 MW would be off. It opened another, and 18 MW stayed off.
- **Cause.** A spared feeder stops counting, since it is to come back. In a stand-down it cannot.
- **Fix.** There it counts, and the plan keeps it off.
- **Test.** `TestSparedFeederThatAStandDownKeepsOffCountsAndIsNotPromisedBack`.
