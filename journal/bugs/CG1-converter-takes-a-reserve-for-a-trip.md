# CG1: the converter took a reserve's close for a trip

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** An old row closed a reserve from 30 MW. With `reserve = true` added, `check` passed, and the gateway closed onto a fault 16 times in 30 s.
- **Cause.** A row that a shed proposes counted as a trip, which is repeated until it shows.
- **Fix.** In such a question, a row with no stated direction is undecided if it has a lockout, or if no other row closes. `check` fails, and the command goes once in an event.
- **Cost.** Such a row that does trip needs `closes = false`.
- **Tests.** `TestOldRowOfAReservesQuestionIsNotTakenForATrip`.
