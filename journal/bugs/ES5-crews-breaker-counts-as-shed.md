# ES5: a crew's open breaker was counted towards an order

State: partly fixed

Known issue (Dispatching): If a crew opens a breaker that once failed to trip, a dispatcher's host that was down when the next order began counts it as shed.

Found by a model-run test of the fixes to switching, on real hosts.

- **How it showed.** A crew opened a breaker that had once stuck. An order at its limit of 12 MW then tripped 6, and called that breaker `failed to close`.
- **Cause.** Since the fix of [K9](K9-blocked-closes-pass-the-limit.md) the desk released it for the voters' count. It took the report of that release for the trace of a shed that it had missed.
- **Fix.** The desk stores which release was of that kind.
- **Cost.** The gateway pages `held_back` for it, as for any restore that meets a crew's breaker. That release also begins a stage's pause. A desk that was down for both steps still counts the breaker as off.
- **Test.** `TestUnreleasedFeederThatACrewHasOpenedIsNoPartOfALaterOrder`. `TestDeskThatWasDownCountsNoCrewsFeederThatWasReleasedForTheVoters` is an expected failure.
