# XE4: repeat of a pruned id is called another question

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault. With `--archive-keep` under a day, repeat an id with the same text after its round is pruned
- **How it shows.** `already_exists`, "used for another question". The manual's advice for that is a new id, which would give the order twice
- **What is right.** Its round, marked `repeated`. The host can read it from the archivers
- **Cause.** `internal/protocol/vote/round/propose.go`: `Examine` takes `earlier.Motion == nil` for another text
- **Fix and tests.** It is [XH8](XH8-repeat-of-a-pruned-id-is-called-another-question.md).
