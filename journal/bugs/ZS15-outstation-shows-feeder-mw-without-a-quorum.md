# ZS15: outstation shows feeder mw without a quorum

State: open

Known issue (Switching): Outstation shows feeder mw without a quorum.

Found by a model-run test of version 5, on real hosts.

- **Steps.** The dispatcher's host loses its quorum
- **How it shows.** Each feeder's MW stays on line, while states and totals are lost
- **What is right.** Lost
- **Cause, by reading.** `internal/dispatch/centre/points.go`, `show`, has no `ifSure` round `f.GetMw()`
- **Tests.** None yet.
