# ZN14: a shed feeder that was rewired and then renamed was taken for closed

State: fixed

Found by [the drawn nights](../switching-nights.md), in seeds 6601675, 6602404 and 6603224.

- **How it showed.** Its gateway still had the file from before both tables. One more feeder was shed, and the screen had no concern.
- **Cause.** The fix of LN12 compared the new row with the one that it replaced, and the file was older than both.
- **Fix.** It compares the file's own contact too.
- **Test.** `TestShedFeederThatIsRewiredAndThenRenamedIsNotTakenForClosed` fails without it. `TestShedFeederThatIsOnlyRenamedIsStillRead` guards the other way.
