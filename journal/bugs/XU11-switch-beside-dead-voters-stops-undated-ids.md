# XU11: switch beside dead voters stops undated ids

State: open

Known issue (Recovering and upgrading): Switch beside dead voters stops undated ids.

Found by a model-run test of version 5, on real hosts.

- **Steps.** Two of seven voters are off, and rounds are saved. `publish` takes a switch
- **How it shows.** No undated id is saved afterwards: "it needs an answer from h6, h7". It is of RS1's kind, which is listed only for four voters, with five or more as the cure
- **What is right.** `publish` refuses or warns, or voting goes on
- **Cause, by reading.** All voters restart at once, and then lack referees. `change/release.go` `stoppedWithOnly` asks only for a quorum
- **Tests.** None yet.
