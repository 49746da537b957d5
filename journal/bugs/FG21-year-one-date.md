# FG21: a reading dated 0001-01-01 counted as fresh

State: fixed

- **Found by** a model-run test with a lying host and odd inputs.
- **How it showed.** Load was shed on it.
- **Cause.** That date is the zero time, which meant no date.
- **Fix.** It is an unreadable value.
- **Test.** `TestPayloadGivesAValueWithItsAgeOrAnError`.
- **Cost.** None.
