# XD15: an approved order passed the asker's limit

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault. A dispatcher with a limit of 20 MW asks for 18 in rotation. A chief that needs no approver approves.
- **How it showed.** The asker is told "up to 20 MW". The approval covers 100, and 36 are off.
- **Cause.** The limit was the larger of the approval and what the approver might order alone.
- **Fix.** It is the lowest of the approval and the two dispatchers' limits.
- **Tests.** `TestApprovalGivesNoMoreThanTheAskersLimit`.
