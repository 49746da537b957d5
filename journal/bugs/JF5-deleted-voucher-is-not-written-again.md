# JF5: a voucher that was deleted under a running host was never written again

State: fixed

Found by a model-run test on real hosts.

- **How it showed.** `/dev/shm` was emptied, as logind does when an ordinary user logs out. Beside a dead voter, a quick restart 25 s later made an id with no date wait.
- **Cause.** The host opened the file once, and went on writing to it after it was unlinked.
- **Fix.** Each write checks that the name still leads to its file, and otherwise makes the folder and the file again. A clean stop does that too. A write that fails is logged, once for each run of failures.
- **Cost.** One `lstat` for each sync that a vote rests on. A host that is killed between the deletion and its next write, at most 10 s later, still needs its referees.
- **Test.** `TestDeletedVoucherIsWrittenAgainOrItsLossIsReported`.
