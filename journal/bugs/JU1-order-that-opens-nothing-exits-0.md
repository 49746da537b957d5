# JU1: an order by hand that opens nothing exits with 0

State: fixed

Found by a model-run test as a user, on real hosts.

- **How it showed.** A question opened a stuck tie that was not in the feeder table. `propose --answers 5s` said nothing of it.
- **Cause.** With a table, the command awaited only the gateways of under-frequency feeders.
- **Fix.** It awaits every gateway of the table, and listens to every voter. With `--answers` each voter must answer. A gateway answers a dispatcher even if it lacks the question.
- **Cost.** Where some voter is no gateway, the command takes its whole 5 s.
- **What is left.** A gateway that neither votes nor is in the table is heard only for a close by name.
- **Tests.** `TestOrderByHandNamesAStuckBreakerThatIsNotInTheTable` and `TestDispatcherIsAnsweredThoughTheGatewayLacksItsQuestion`.
