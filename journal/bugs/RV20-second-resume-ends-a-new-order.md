# RV20: a second resume ended the order that had followed the first

State: fixed

Found by a model-run review.

- **How it showed.** A resume for one lagging gateway stopped a rotation everywhere, and its feeders stayed off.
- **Cause.** Every resume moved the date before which no order goes on.
- **Fix.** A resume names its stand-downs in its id, and only the first to end one counts. See [the decision](../resumes-name-their-stand-downs.md).
- **Test.** `TestSecondResumeForALaggingGatewayEndsNoOrderThatFollowedTheFirst`.
- **Cost and notes.** The lagging gateway, and any of the last release, still ends the order there. The desk names those.
