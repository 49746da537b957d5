# IC5: a voter on a thin spur learned a missed tally after four minutes

State: fixed

Found by a model-run test of the core, with a cut of 6 s in a lone round.

- **Cause.** Its routine check is four times as rare, since such a line may be paid for by the byte.
- **Fix.** When its link is back it asks for the rounds after its last, at most twice a minute.
- **Test.** `TestVoterOnAThinSpurGetsWhatItMissedOnceItsLinkIsBack`.
- **Cost.** Three small pages for each authority and cut. It reads as catching up for that moment.
