# XU18: pruned id is called another question

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** With `--archive-keep` under a day, propose the very same dated motion again after its round is pruned
- **How it shows.** `already_exists`, "used for another question", though that host reads the slot as saved. For that answer the manual says to use a new id, which gives the order twice
- **What is right.** Its round, marked `repeated`
- **Cause.** `round/propose.go` `Examine` takes `earlier.Motion == nil` for another question, and asks no archiver
- **Fix and tests.** It is [XH8](XH8-repeat-of-a-pruned-id-is-called-another-question.md).
