# KN12: a conviction in mid-round fails a round that needs the culprit

State: open

Known issue (late): If a voter is quarantined just as its ballot is being counted, that round can fail, and must be proposed again.

Found by a model-run reading of the journal and the code, in [spare ballots](../spare-ballots.md#what-is-left).

- **How it shows.** An opener signs one tally, and voters endorse none that needs a known culprit. Spare ballots cover three convictions, unless they are too far away to be waited for, or the verdict hangs on the culprit. It is the cost of [KS3](KS3-quarantined-host-counted.md)'s fix.
- **Where to look.** `vote/round/culprits.go`, and the opener's wait for spare ballots.
- **Test.** `TestOneConvictionCostsNoRoundThoughSpareBallotsAreFar` is expected to fail. `TestMotionThatAConvictionSpoiledIsSavedInTheNextSlotThoughMoreFollow` bounds the cost.
