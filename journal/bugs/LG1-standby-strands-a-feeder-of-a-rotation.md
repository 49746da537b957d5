# LG1: a standby of the same agent made a rotation strand feeders

State: fixed

Found by a model-run test of field devices on real programs.

- **How it showed.** After a restore 2 and 5 of 30 feeders stayed off, and every screen was calm.
- **Cause.** The desk kept one report for each agent. The standby's older "closed" followed the closer's "open", and ended the turn.
- **Fix.** A report in which the first agent stands by is kept apart, and ranks as a second gateway's. The script now has 180 outages for 180 trips.
- **Test.** `TestOlderReadingOfAStandbyOfTheSameAgentEndsNoTurn`.
- **Cost and notes.** `open` and `close` no longer end on a standby's word.
