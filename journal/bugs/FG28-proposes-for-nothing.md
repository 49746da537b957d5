# FG28: a gateway proposed while its reading asked for nothing

State: fixed

- **Found by** a model-run test with a lying host and odd inputs.
- **How it showed.** A round every 5 s.
- **Cause.** `otherwise` counted as a need.
- **Fix.** It does not.
- **Test.** `TestConditionWithBothEndsKeepsItsStagesInOrder`.
- **Cost.** None.
