# IH5: an archiver on a thin spur fell behind for good

State: fixed

Found by a model-run test of history. After 200 s it held 3 to 10 of 202 tallies.

The cause, the fix and the cost are those of [IH2](IH2-follower-on-a-thin-spur.md). `TestArchiverBehindThinLinesKeepsUp` shows it.
