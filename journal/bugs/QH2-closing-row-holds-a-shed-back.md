# QH2: one row that closes held a whole shed back

State: fixed

Found by a model-run test of the gateway's fixes.

**How it showed.** An operator had shed 30 MW. Gateways ordered 60, which also closes a standby generator, and the second stage was not shed.

**Cause.** The fix of [NA10](NA10-any-proposer-is-an-operator.md) set an order aside if any of its rows closed anything.

**Fix.** An order with a row that sheds is not set aside. Only its rows that would close what another agent has shed are held back.

**Test.** `TestRowThatClosesOtherEquipmentHoldsNoShedBack`.

**Cost.** None.
