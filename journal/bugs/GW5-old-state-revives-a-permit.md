# GW5: a state of some seconds ago brought back a permit that a crew's switching had ended

State: fixed

Found by seed 1652 of `TestRotationClosesOnlyWhatAShedOpenedAndShedsNoExemptFeeder`, alone among 2,000.

- **How it shows.** The gateway sees a crew close a shed breaker and open it again. It then restarts from a state that is under 10 s old, and from before that: a backup, or the last that a full disk took. A restore closes the breaker.
- **Cause.** Such a state looked like the last one before a brief restart, which a permit outlasts.
- **Fix.** Stored permits hold under a stamp: a small file's content and change date. It is rewritten when a permit ends unused, which changes it even on a full disk. A copy of the folder has another date.
- **Cost.** A kill between that and the next save ends the gateway's other permits too.
- **What that left.** A disk that hangs or is read-only takes no stamp. That ended with [GW6](GW6-restart-ignores-the-counter.md)'s second fix: a permit outlasts a restart only if its count has not moved.
- **Tests.** Two cases of `TestPermitEndsWithAnySignOfAnotherHand`.
