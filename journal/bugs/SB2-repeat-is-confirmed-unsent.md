# SB2: a repeated order was still confirmed with no command, in three more cases

State: fixed

Found by a model-run test of the gateway's fixes, on real hosts.

**How it showed.** A close was repeated after an order for another feeder, a repeated shed expired before it could be sent, or the folder was lost. None paged.

**Cause.** The fix of [RB0](RB0-repeated-shed-is-not-sent.md) looked at the question's last order, only at orders in force, and only at the ledger.

**Fix.** It looks at the output's last order. A repeated shed that expires unsent is `missed`. With a new state, the machine's memory tells of the last value that was answered.

**Test.** `TestRepeatedShedThatCannotLeavePages`, `TestRepeatedShedThatExpiredWhileTheGatewayWasDownPages`, `TestRepeatedShedIsSentThoughTheFolderIsLost`.

**Cost.** One more small file in memory for each fixed value of an output. After a lost folder and a boot, an output that shows the value still confirms the order, as in version 3. So does one that shows an expired close.

**Failed attempt.** To page for an expired repeat of a close too. That paged for a feeder that was as ordered, which the seeded test forbids.
