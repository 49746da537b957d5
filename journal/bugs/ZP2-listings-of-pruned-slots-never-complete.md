# ZP2: under stalls, a long listing of pruned slots stays incomplete

State: fixed

**Found by** `.ci/run --freeze check-wide-2`, once in one run, on a machine with a load of 100 to 260. It broke `kept` and `all-rounds-end`.

**How it shows.** After the last fault, every honest host listed nine minutes of pruned slots, again and again for 225 s. At the end 786 of 9,967 answers for saved slots were not `saved`.
Those that we looked at said `catching up`: "an archiver holds this slot's outcome, and has not sent it yet". That is true, and nothing was lost.

**Likely cause,** from reading `history/lookup.go`. A lookup starts with nothing of what the last one fetched from an archiver, and gives up after 6 s without a find, or two fetches from each host.
So each listing must succeed whole, and those that fail keep the two archivers busy.

**Fix.** A host that has given a page gets its two tries anew. And what a listing had fetched when it was cut short is kept for two minutes, so that the next goes on from there.

**Tests.** `TestLongListingOfPrunedSlotsOutlastsLostRequests` and `TestListingOfPrunedSlotsGoesOnFromOneThatWasCutShort`.

**A fault of that fix.** A follower's question about one of the kept slots turned its state into `catching up`, which readers then got, with its evidence. A wide run of the black box found it.
A lookup now leaves a result with a record alone: `TestFollowersQuestionSpoilsNoOutcomeOfAListingThatWasCutShort`.
