# KN5: a compromised host could hide an old stand-down from its gateway

State: fixed

Found by a reading of the journal and the code.

- **How it showed.** After a lost state, only the voters' hold was left.
- **Cause.** The gateway took its host's word on history that no voter vouches for.
- **Fix.** With no state it stays unsure until a recap is saved, unless the network is younger than its longest validity.
- **Test.** `TestGatewayThatHasLostItsStateTakesNoHostsWordThatNothingStands`.
- **Cost and notes.** A new gateway closes nothing for 5 s to a minute, and pages for as long as no dispatcher's host is up.
