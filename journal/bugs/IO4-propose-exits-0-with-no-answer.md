# IO4: `propose` exited with 0 beside a stuck breaker

State: fixed

Found by a model-run test of the operator's tools.

- **How it showed.** At a host of version 6 it listed every gateway as not answering.
- **Cause.** It read messages only after one kind of refusal, and took silence from all for a motion that was none of theirs.
- **Fix.** It also reads them if the host has no `Reports`. A shed or restore beside a table is always owed answers.
- **Test.** `TestShedByHandThatNoGatewayAnswersNeedsAttention`.
