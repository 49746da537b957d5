# PC10: a lockout that was set and cleared while a close waited was not seen

State: fixed

- **Found by** a model-run test of the clients.
- **How it showed.** It read 1 for 3 s while the host was cut off, and the breaker was closed afterwards.
- **Cause.** Only its latest value was looked at, before and after the wait for the voters.
- **Fix.** A point remembers when it last read anything but 0. That bars each order that had come by then.
- **Test.** `TestCloseGivesWayToAShedOrALockoutThatComesWhileItIsRecorded`.
- **Cost.** None.
