# JC5: a host behind a dropper said that voting had stopped, and that it could vote

State: fixed

Found by a model-run test of the console.

- **Cause.** Its link was up, and no report said otherwise. So the rounds that it missed looked like an authority that had gone quiet.
- **Fix.** An authority's hosts repeat their last round even while it is idle. Quiet is a sure stop only once they have been heard since. If they have not, the host says that it hears nothing, and is not ready. That needs no new packet.
  Hosts that are cut off together from most of the mesh, with a quorum beyond the cut, also say only that voting may have stopped.
- **Cost.** An only opener that is compromised, and stops both its rounds and its repeats, makes every voter say that it hears nothing.
- **With no regular rounds** a host that somebody looks at asks the openers to answer, and says that it is out of touch if none does: within seconds of the first look, and a minute later on. A dropper that is an opener itself can answer.
- **A voter** that copied tallies from the dropper's own history never found its authority quiet, and said that it could vote. It now says that it is not counted, once no opener has answered it for 30 s and the last tally lacks it.
- **An acting opener** behind a dropper saw its own rounds fail, and called that a stop though a standby had taken over. If a quorum and a standby seem well, it now says that voting may have stopped.
- **Tests.** `TestAHostBehindADropperSaysThatItHearsNothing`, `TestStatusTellsAVotersOwnTroubleFromTheAuthoritys`, `TestHostsThatAreCutOffTogetherDoNotClaimThatVotingHasStopped`, `TestWatcherKnowsWhenARelayBeginsToDropThoughNoRoundIsHeld` and `TestActingOpenerBehindADropperDoesNotCallItsFailedRoundsASureStop`.
