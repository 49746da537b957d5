# LN12: a shed feeder that was renamed and rewired was taken for closed

State: open

Known issue (wrong): If a table renames a shed feeder and its contact is moved before its gateway has the new file, the old point is believed. The feeder may then stay off uncounted while another is shed for it, and the screen does not say so. Deploy the file before any wire is moved.

Found by [the drawn nights](../switching-nights.md), late in the work on this release.

- **How it showed.** An order had 18 MW off. A table renamed one of its feeders, and the next moved that one's contact. The old point read closed, so another feeder was opened. The screen showed 18 MW and no concern, with 24 MW off.
- **Cause, from reading.** A breaker gives no position if it differs from its row, and rows are found by name. Under its old name it has no row, so its contact still counts.
- **Not tried, for want of time.** To match a breaker that has no row by its trip, and compare it with that row.
- **Test.** `TestShedFeederThatIsRenamedAndRewiredIsNotTakenForClosed` is expected to fail.
