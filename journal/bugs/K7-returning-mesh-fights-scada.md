# K7: a returning mesh replaced each feeder that SCADA had closed

State: fixed

Found by a model's reading of the manual and the journal.

- **How it showed.** If SCADA took over before an order had lapsed, and the quorum returned, the order shed another feeder for each that SCADA had closed. The manual only warned of it.
- **Cause.** A close during a stall was treated as any other failure.
- **Fix.** Once a person has closed a shed feeder while the order stood still, the order opens no more, and says so. A new order ends that.
- **Tests.** `TestOrderOpensNoMoreOncePeopleHaveSwitchedWhileItStoodStill`. It was not run on real hosts.
