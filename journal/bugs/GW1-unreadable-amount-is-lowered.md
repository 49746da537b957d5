# GW1: after a lost state, a proposal lowers an amount that cannot be read

State: fixed

Found by a model-made reading of the tests that the [redesign](../switching.md) deleted. Version 4 did not have it.

**Cause.** A file of an earlier version may write an amount with no read-back. A new state reads only recent orders, so it does not know that 60 has stood for a day, and the next sag's 30 puts load back.
Version 4 read all orders by hand, and so held back a new gateway's first shed instead: that was [QH5](QH5-new-gateway-holds-its-first-amount-back.md). Both give the gateway the same inputs. A read-back ends both.

**Two more of its kind.** A state that was restored after over an hour passed over the orders that it lacked. And a new state wrote a level whose read-back had failed.

**Fix.** A level that has been neither read nor written since the start may stand at its top, until the orders that the state lacks have been read. It may then stand at the largest of them, or at its top if some were pruned.
One reading, or an operator's order that is written, ends the doubt. So QH5 stays fixed wherever there is a read-back.

**Rejected.** To hold back every new state's first amount reads no history, but a new network would not shed. To let an earlier order of 0 count would trust a write that may have failed.

**Cost.** A new state of a file with a level reads the whole history once, as in version 4.

**Tests.** `TestProposalLowersNoUnreadableAmountWhenTheStateIsLost`, and the three after it in `amounts_test.go`.
