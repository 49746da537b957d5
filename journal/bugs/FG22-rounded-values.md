# FG22: 2.5 was written as 3, and a tie between decimal steps went up

State: fixed

- **Found by** a model-run test with a lying host and odd inputs.
- **How it showed.** The log called 2.5 confirmed. 0.65 voted 0.7.
- **Cause.** Integer registers rounded, and the middle of two steps was a sum of binary fractions.
- **Fix.** `check` refuses a value that its register would round. The middle is worked out in decimals.
- **Test.** `TestNumbersLieInRegistersAsDevicesExpect`, `TestNearestRoundsOnlyOnRisingNumbers`.
- **Cost.** A file that relied on rounding needs a scale.
