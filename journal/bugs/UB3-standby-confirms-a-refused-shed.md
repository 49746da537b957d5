# UB3: a standby confirmed a repeated shed that the device had refused, and sent nothing after the takeover

State: fixed

Found by a model-run test of the gateway, on real hosts.

**How it showed.** A coil with no `confirm` still held the last shed. The device was busy for the next, and the writer was stopped.

**Cause.** The writer tells its standby of a command before that leaves. The standby took this for the answer.

**Fix.** Where they share the machine's memory, it waits for the mark of the answer. Two that share none have only the first word, and it is the writer that pages for a refusal.

**Test.** `TestStandbyTakesNoEarlierShedForThatOfANewOrder`.

**Cost.** None.
