# KW11: a host that could not know that a handover had ended called a forged round saved

State: a limit

Known issue (Dealing with an intruder): A forged round is obeyed, if the intruder has a quorum of former voters' keys and honest voters are cut off from the handover.

Known from the threat model. The host was cut off or backed up while the handover waited, and an intruder then held a quorum of the old voters.

**Fix.** Until boundaries cover it, a replaced term's tally is `unconfirmed`, and no order, unless its word stands: a quorum committed with keys that are still trusted, and holds a third of the newest electorate.
So a thief of the former voters gets nothing by himself, whether their keys were replaced or not, and whatever his own host hides.

**Tests.** `TestReplacedKeysMakeNoOrderWhileAHandoverWaits` and `TestFormerQuorumMakesNoOrderWhereTheHandoverIsNotSeen`.

**Cost.** A move that keeps under a third of the new electorate gives no orders while it waits, as in version 3. It pages.
The opener waits an eighth of a period for the voters that stay. At first that could pass the deadline, as in the simulator's seed 452566178, so it is now half of the time left at most.

**Failed attempt.** The first rule of [FR1](FR1-no-order-while-a-handover-waits.md) wanted only the trusted keys. An independent reading found that an actuator with the new manifest then obeyed a former quorum whose
keys had stayed, if its host hid the handover's end. Version 3 refused that.

**Wrong guess.** That reading also suspected that the thief of a rotated key can add a ballot during a wait. Replies travel under the present key, so he needs the opener too, and is then one of the old term's liars.

**What has no fix.** Honest voters of both terms, who are cut off from the handover, see just what they would in a true wait, and commit to the thief's round. With liars they can make up that third.
Only a quorum of the new voters could tell, and its absence is why the handover waits. Rotating or revoking the hosts that leave ends it for all that get that manifest.

**A model-made second reading** tried asking for a quorum of the new electorate, and not a third. That ends the forgery, and also every order of a true wait, which looks the same to the hosts that are cut off and is promised its orders.
The forgery also needs a quorum of one term's keys, which is more than its faults. So the limit holds.
