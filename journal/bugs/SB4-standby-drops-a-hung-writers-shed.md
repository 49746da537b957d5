# SB4: a standby never sent a shed with no read-back that its hung writer had not sent

State: fixed

Found by a model-run test of the gateway's fixes, on real hosts.

**How it showed.** The writer was paused, a shed was ordered, and the writer was killed. The standby took over, and only paged. Version 3 did too.

**Cause.** A standby takes each command as sent, and only a read-back could call for another.

**Fix.** After the takeover it sends the shed, if it has been told of no command and the machine's memory shows none.

**Test.** `TestStandbyTripsOnlyWhatTheCloserHasNot`: a standby now trips a declared breaker without waiting for a takeover. For undeclared equipment it pages, as `TestUnreadableAmountOfAnOldFileIsLoweredByNoProposalAndWrittenByNoStandby` shows.

**Cost.** An amount can be published once more for a later proposal of the same event.
