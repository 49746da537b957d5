# QH5: a new gateway holds an amount back because of an operator's order of any age

State: open

Found by a model-run test of the gateway's fixes.

**How it showed.** An operator had once ordered 60 MW, and crews had closed by hand. A new gateway did not publish 30 on a topic that it cannot read, and paged.

**Cause.** Since QB10 a new state reads the earlier orders by hand. It cannot tell a new output from one whose state was lost while 60 stood.

**Not tried.** A fix. An operator's order of 0 ends it.

**Test.** `TestNewGatewaySendsItsFirstAmountThoughAnOperatorOnceOrderedMore`, an expected failure.
