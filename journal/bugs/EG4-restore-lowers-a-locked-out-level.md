# EG4: gateways' restore lowered a level that a lockout had barred

State: fixed

Found by a model-run test of switching and dispatching, on real hosts.

- **How it showed.** A lockout held back an operator's order for 0. It was cleared, and gateways' restore wrote 0.
- **Cause.** Only a barred restore or close left the output to a person.
- **Fix.** That of [CD3](CD3-rotation-closes-after-an-unread-lockout.md).
- **Test.** `TestOrderForALevelThatALockoutBarredLeavesItToAnOperator`.
