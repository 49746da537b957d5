# ZF18: close by hand of a misspelt breaker succeeds

State: open

Known issue (Switching): Close by hand of a misspelt breaker succeeds.

Found by a model-run test of version 5, on real hosts.

- **Steps.** `propose --body "close ferry/Ferry 2" --answers 5s`, where the table has `ferry 2`
- **How it shows.** "close" won, exit 0. It stays open, and nothing pages
- **What is right.** A refusal, or exit 1
- **Cause, by reading.** `cmd/qmesh/propose_answers.go` `effectOf` reports only breakers that took the order. Nothing looks the name up
- **Tests.** None yet.
