# MU1: a restart turned a waiting message into a gap

State: fixed

Found by schedule 40036373, one of 40,000. Version 6 has the same rule.

- **How it showed.** Two queued messages with 12 hours to live were called undeliverable after their receiver's host had crashed. Both ends were told.
- **Cause.** The receiver's host writes no message until it knows its deadline to within a second. A third one had expired, and its gap was written at once. After the restart the numbers that the rows skipped counted as part of that gap, and the sender's copies were passed over.
- **Fix.** Nothing of a stream gets its place on the disk before an earlier message of that stream.
- **Not chosen.** To list the undated ones as missing needs the very deadline that is in doubt. To ask for each skipped number after a restart would hold up a pair behind rows that damage has taken.
- **Test.** `TestRestartLosesNoUndatedMessageToTheGapBehindIt`. Our first version of it passed without the fix: a link of 700 ms leaves the deadline too sure.
