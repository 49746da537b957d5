# PC8: after a long outage, a gateway closed what an operator had shed

State: fixed

- **Found by** a model-run test of the clients.
- **How it showed.** It was down for over 1,024 rounds and the longest validity, and then restored its own earlier shed.
- **Cause.** Slots whose orders could no longer be in force were not read, and `Current` called them known.
- **Fix.** The actuator stores which slots have passed out of force unread, and reads them in the background. In a file of an earlier release they begin at its last order. `Current` fails while one since the given time is unknown or pruned.
- **Test.** "an order from a long absence" in `TestNoOldOrderPassesForANewOne`.
- **Cost.** A gateway verifies all rounds of its absence. If they are pruned, or one stays overdue, only an operator restores what was shed before them. The state file has one more field.
