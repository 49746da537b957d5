# XO11: the review missed a wider right

State: fixed

Found by a model-run test of evidence and watching.

- **How it showed.** Moving 20 feeders into a dispatcher's group was no risk.
- **Cause.** Groups were not compared.
- **Fix.** It names what each dispatcher gains, grants that end, and changes of group, priority, load and longest time off.
- **Cost.** A review can be long.
- **Tests.** `TestEveryFeederAndDispatcherWhoseRightsChangeIsNamed`. The case `review-calls-wider-rights-no-risk` passes.
