# NA8: a close was sent 3 s after its lockout was set

State: fixed

- **Found by** a model-run test of the clients.
- **How it showed.** Each sync took 1.5 s.
- **Cause.** The lockout was read before the sync, which also held up the device's polls.
- **Fix.** The record is made once the device is reached, off its link. The lockout is read last.
- **Test.** `TestCloseGivesWayToAShedOrALockoutThatComesWhileItIsRecorded`.
- **Cost.** Each command takes two turns on its link.
