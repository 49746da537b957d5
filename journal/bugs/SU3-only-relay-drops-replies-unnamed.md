# SU3: the only relay of a voter could drop its replies, pass the tests and never be named

State: fixed

Found by a model-run test, in one of 30 fresh draws.

**Cause.** A voter's silence counted as a loss only if it was then heard by another path.

**Fix.** It counts too if that voter says that its ballots are not counted, and reports nothing else. The list says that the voter itself may be the cause.

**Test.** `TestOnlyVotersRelayThatDropsJustItsRepliesIsNamedWithIt`.
