# XO14: a twin from before the first sample never paged

State: fixed

Found by a model-run test of evidence and watching.

- **How it showed.** `QmeshTwin` stayed silent.
- **Cause.** The rule needed a rise.
- **Fix.** Hosts export the age of their newest alarm.
- **Cost.** None that is known.
- **Tests.** packaging/alerts_test.yml. The case `twin-after-a-blackout-never-pages` passes.
