# FG25: the example authority took another round's tally for its own

State: fixed

- **Found by** a model-run test with a lying host and odd inputs.
- **How it showed.** It said "shed" when "hold" had won.
- **Cause.** It never compared the outcome with its proposal.
- **Fix.** It compares the id, the body and the options.
- **Test.** `TestExampleAuthorityTakesNoOtherRoundsTally`.
- **Cost.** None.
