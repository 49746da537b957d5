# IG14: a shed by hand for as much cut a slow site's shed short

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The order by hand lasted 4 s, and 5 to 8 of 30 feeders tripped.
- **Cause.** It overtook the gateways' shed, and was never ordered again.
- **Fix.** [Rule 3](../five-rules.md#3-while-a-sag-lasts-keep-ordering-and-keep-paging). An order for as much ends no trip.
- **Test.** `TestBriefShedByHandForAsMuchEndsNoTrip` and `TestRepeatsOfAShedByHandCallForNoRestore`
