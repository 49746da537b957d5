# ZM2: after a restore, confirmed messages ended `undeliverable`

State: fixed

Found by the outside check (`post`, seed 1130004). The cause is inferred from its record, which has the same pattern as the test below: all before the last eight gaps.

**Cause.** The receiver's host told each gap once in a channel, and joined the old ones after that. A sender's host with an old disk takes no word of messages that it lacks.
If its agent repeated those while another status was on its way, it judged them by the joined gaps.

**Fix.** Gaps count as told only as far as the sender's host has sent the stream in this channel.

**Tests.** `TestStatusThatCrossesRepeatsTellsEveryGapApart`.

**Cost.** Statuses repeat those gaps until then. With over 72 of them a status has several pages, and a repeat that falls between two can still end so. That is within [FM4](FM4-confirmed-messages-undeliverable.md).
