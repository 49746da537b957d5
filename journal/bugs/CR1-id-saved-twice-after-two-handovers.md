# CR1: an id was saved twice after two handovers

State: fixed

Found by a model-run test of the clients' record, on 15 real hosts.

**How it showed.** The votes moved from five hosts to five others, and the first were cut off with a round still open. After a second move, the third voters saved that id too.

**Cause.** [XH1](XH1-id-is-saved-on-both-sides-of-a-handover.md)'s fix needs the new voters to take the open round up. They took a former opener's round only from hosts of its term or of the newest. A page whose round they had dropped still counted, unless that had a lock.

**Fix.** Hosts of any term since may bring the round. And whatever makes a host drop a recent round of other voters, that page does not count as copied.

A page shows one motion of a slot. So a host that knows of several ids in an earlier term's open slot does not answer for that term, and its own voters must be heard.

**Failed attempt.** Waiting so for stranded slots, which never close, hid all older tallies from the new voters: `TestStrandedSlotsHideNoOlderTallyFromNewVoters`. A host that drops one of those now doubts the ids of that time.

**Cost.** With over 64 such rounds open, new voters wait until some close before they judge undated ids.

**Tests.** `TestIDOfAnOpenRoundStaysTakenThroughTwoHandovers`.

While a slot with two rival motions stays open, the newest voters save no id that has no date.
