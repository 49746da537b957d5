# SU4: a host that repeated its own packets had its honest neighbours confirmed for junk

State: fixed

Found by a model-run reading of the suspects in played scenarios, before any release had it. Two replayers had two honest hosts confirmed.

**Cause.** Replays are dropped by the second host on their way. It counted each against the first, which cannot know.

**Fix.** A replay counts only against a neighbour that had the packet from another relay, and so should have dropped it. One that replays only its neighbours' own packets is no longer named for that. Those go no further than one link.

**Test.** `TestHostThatRepeatsItsOwnPacketsDoesNotFrameItsRelay`.
