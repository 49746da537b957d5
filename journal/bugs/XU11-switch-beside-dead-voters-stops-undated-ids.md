# XU11: switch beside dead voters stops undated ids

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** Two of seven voters are off, and rounds are saved. `publish` takes a switch
- **How it shows.** No undated id is saved afterwards: "it needs an answer from h6, h7". It is of RS1's kind, which is listed only for four voters, with five or more as the cure
- **What is right.** `publish` refuses or warns, or voting goes on
- **Cause.** All voters restart at once, and then lack referees. `change/release.go` `stoppedWithOnly` asks only for a quorum
- **Fix.** A switch restarts only processes, so each voter finds its [voucher](../vouchers.md) and needs no referees. A switch from a release that leaves none still waits.
- **Tests.** `TestIDWithNoDateIsSavedOnceThoughABareQuorumRestartsTogether`. It fails without the fix.
