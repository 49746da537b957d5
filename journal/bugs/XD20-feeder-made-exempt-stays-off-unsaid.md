# XD20: a feeder that was made exempt stayed off, unsaid

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** Make a shed feeder exempt, with no other spare. Order again.
- **How it showed.** It stays off, the new plan keeps it off, and `feeders` exits 0.
- **Cause.** It was closed only out of a surplus, and no concern named it.
- **Fix.** It needs attention while it is off, and is relieved ahead of any stages. With no feeder to take its place it stays off, since a new table closes nothing by itself.
- **Tests.** `TestFeederThatBecomesExemptWhileOffIsNamed`.
