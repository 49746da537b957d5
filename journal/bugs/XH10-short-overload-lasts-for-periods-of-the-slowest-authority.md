# XH10: short overload lasts for periods of the slowest authority

State: open

Known issue (Voting): Short overload lasts for periods of the slowest authority.

Found by a model-run test of version 5, on real hosts.

- **Steps.** Hosts serve one authority with a period of 0.5 s, and one with 60 s. Other programs fill their core for about 12 s, in which the slow one has a round
- **How it shows.** 45 s later all hosts still show `qmesh_short_of_cpu`, and most of a standby's proposals for named slots are refused as "short of processor time". By the code that lasts for three of the slow periods or more, so hours with an hourly authority
- **What is right.** All slots are used within a few periods
- **Cause, by reading.** `budget/review.go`, `noteShortage`, sets the one `ShortUntil` by the longest period that it has judged, and nothing brings it forward. `round/admission.go`, `admit`, then holds the standby still
- **Tests.** None yet.
