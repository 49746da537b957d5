# AC13: `shed` exited 0 though an order for other groups had replaced its own

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** An order of 12 MW in group A is replaced by 12 in group B.
- **How it showed.** The first command exits 0, with nothing of A off.
- **Cause.** The command compared only the amount and the rotation.
- **Fix.** The plan and the view carry the order's id, which the command compares.
- **Tests.** `TestOrdersOfOneAmountAreToldApart`. The case was not run again on real hosts.
