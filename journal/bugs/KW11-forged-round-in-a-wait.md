# KW11: a host that could not know that a handover had ended called a forged round saved

State: partly fixed

Known from the threat model. The host was cut off or backed up while the handover waited, and an intruder then held a quorum of the old voters.

**Fix.** A tally whose quorum needs a replaced or revoked key is never plain `saved` until boundaries cover it: see [FR1](FR1-no-order-while-a-handover-waits.md). `TestReplacedKeysMakeNoOrderWhileAHandoverWaits` shows it.

**What has no fix.** If the intruder holds a quorum's *present* keys, and the host hears no honest voter of the new term, it gets the same bytes as in a true wait. There it must
save the round, since the old term votes until the handover. A host that never got the manifest is in the same place. Rotating or revoking the hosts that leave ends it for all that get that manifest.

**Cost.** See FR1.

**An independent reading** of the rule found that rotated and revoked keys get no order through. An actuator that has the new manifest does obey a former quorum whose keys stay, if its own host hides the handover's end. Version 3 refused that.
Wanting a third of the newest voters among the committers would end it, and with it the orders of most moves that wait. That was not tried.
The reading also suspects that a stolen, rotated key can still add a ballot during a wait. That was not shown.
