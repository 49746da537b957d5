# XQ3: one voter keeps a slot open

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** One faulty voter of four, a standby, opens a round and leaves it. It keeps a true certificate of view 1, and answers each closer's poll with that and a blank share. Its links are the quickest.
- **How it shows.** The slot stays `overdue` for the 60 s that it was watched, and the honest closers have flooded over 3,000 polls. There is no proof. Later rounds are saved, but see KH4 for what an open slot holds up.
- **What is right.** The slot fails within seconds: 2 s in the control.
- **Cause.** round/poll.go `onReply` takes `Evidence` of any view if the share's digest fits. `release` then calls `overtaken`, which drops the poll with its honest replies and begins another, in which the liar is not `tried`.
- **Fix.** A poll ignores a report whose certificate is of an earlier view than its own. No honest voter sends one with a share.
- **Tests.** `TestVoterThatAnswersEachPollWithAnOldCertificateHoldsUpNoSlot`.
