# ID4: an order opened one more feeder after SCADA had taken over

State: fixed

Found by a model-run test of the dispatchers' commands on real programs.

- **How it showed.** The gateway of the closed feeder returned 20 s after the quorum.
- **Cause.** A restarted gateway cannot date a close, and the desk took the present, which lay after the stall.
- **Fix.** A close of unknown date lies anywhere since the last sight. The order gives way if a stall reaches into that.
- **Test.** `TestOrderGivesWayToACloseThatMayHaveComeInAStall`.
