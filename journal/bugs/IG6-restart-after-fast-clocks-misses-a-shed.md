# IG6: a gateway that restarted after a spell of fast clocks missed a shed in silence

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** One restore had been saved an hour ahead. The gateway was restarting as a true shed was saved, and never tripped.
- **Cause.** A far order was set aside only by one that was opened after the start, and seen a second after it.
- **Fix.** [Rule 4](../five-rules.md#4-a-wrong-clock-stops-closes).
- **Test.** `TestRestoreFromClocksThatRanAheadStopsNoTrueShed`
