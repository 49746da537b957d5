# ES5: a crew's open breaker was counted towards an order

State: fixed

Found by a model-run test of the fixes to switching, on real hosts.

- **How it showed.** A crew opened a breaker that had once stuck. An order at its limit of 12 MW then tripped 6, and called that breaker `failed to close`.
- **Cause.** Since the fix of [K9](K9-blocked-closes-pass-the-limit.md) the desk released it for the voters' count. It took the report of that release for the trace of a shed that it had missed.
- **First fix.** The desk stored which release was of that kind. One that was down for both steps still counted the breaker.
- **Fix.** The count needs no such release any more, and a desk takes no breaker for shed that its gateway calls [untripped](EY1-crew-opens-a-waiting-feeder.md). Gateways of version 6 have only the first fix.
- **Tests.** `TestUnreleasedFeederThatACrewHasOpenedIsNoPartOfALaterOrder` and `TestDeskThatWasDownCountsNoCrewsFeederThatWasReleasedForTheVoters`.
