# QH2: one row that closes held a whole shed back

State: fixed

Found by a model-run test of the gateway's fixes.

**How it showed.** An operator had shed 30 MW. Gateways ordered 60, which also closes a standby generator, and the second stage was not shed.

**Cause.** The fix of [NA10](NA10-any-proposer-is-an-operator.md) set an order aside if any of its rows closed anything.

**Fix.** An order with a row that sheds is not set aside. Only its rows that would close what another agent has shed are held back.

**Test.** `TestRowThatClosesOtherEquipmentHoldsNoShedBack`, `TestFirstStageThatOnlyClosesCancelsNoTrip`.

**It came back** with declared breakers: a stage that only closed counted as a restore, and cancelled the unsent trip of a deeper one. A stage of a shed now takes nothing back.

**Cost.** The generator's row is held back, and pages, until its question has `reserve = true`. `check` asks for that. The converter does not add it, since it lets a close go with no permit.
