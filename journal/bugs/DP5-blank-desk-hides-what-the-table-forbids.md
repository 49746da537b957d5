# DP5: a desk that had lost its memory hid feeders after a change of the table

State: fixed

Found by `TestDrawnShiftsShedWhatWasOrderedAndShowWhatIsOff`.

- **How it showed.** A shed feeder was made exempt, and a dispatcher's host started without its folder. It showed 10 MW off, where 18 were. While the gateway was away, it did not list the exempt feeder at all. If that step had begun an order, the desk went on with the order before it.
- **Cause.** The desk checks old steps against today's table, so it passed over the one that had opened the feeder. It then took the gateways' word on that step for news of one that was yet to come.
- **Fix.** A step whose trips alone are forbidden still stands, as if it kept those feeders. The desk believes a gateway about any step that it knows to be saved. It lists every feeder that the standing step names, until that is seen closed, and keeps those outside its own groups.
- **Tests.** `TestBlankDeskShowsWhatAStepHasOpenedThatTodaysTableForbids`.
