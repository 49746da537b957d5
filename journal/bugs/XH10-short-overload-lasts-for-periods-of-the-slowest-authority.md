# XH10: short overload lasts for periods of the slowest authority

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** Hosts serve one authority with a period of 0.5 s, and one with 60 s. Other programs fill their core for about 12 s, in which the slow one has a round
- **How it shows.** 45 s later all hosts still show `qmesh_short_of_cpu`, and most of a standby's proposals for named slots are refused as "short of processor time". By the code that lasts for three of the slow periods or more, so hours with an hourly authority
- **What is right.** All slots are used within a few periods
- **Cause.** `budget/review.go`, `noteShortage`, sets the one `ShortUntil` by the longest period that it has judged, and nothing brings it forward. `round/admission.go`, `admit`, then holds the standby still
- **Fix.** A review that finds room ends the shortage as soon as the quickest authority that it has judged has had its calm turns. A host that serves only slow authorities still goes by theirs.
- **Tests.** `TestShortageEndsWithinAFewPeriodsOfTheQuickestAuthority`. Without the fix its openers stay short for 9 to 16 hours.
