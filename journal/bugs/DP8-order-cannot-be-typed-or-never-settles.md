# DP8: a group could not be typed, and an order never settled

State: fixed

Found by a model-run test of version 5, and repeated on real hosts.

- **How it showed.** A group saved with a decomposed "ü" was not found. With turns of 10 s and no breaker that opens, `shed` had not ended after 90 s.
- **Cause.** Names were compared by their bytes. A failed feeder was tried again before the others had failed.
- **Fix.** Either Unicode form finds a group. A feeder whose trip has failed rests for a minute at least.
- **Cost.** A line of stuck breakers that takes longer than that rest to go through still keeps `shed` printing.
- **Tests.** `TestGroupIsFoundInEitherUnicodeForm`, `TestOrderSettlesThoughNoBreakerOpensAndItsTurnsAreShort`.
