# CS6: a close waited behind the broker, and its expiry let it

State: fixed

Found by a model-run test of gateways and dispatchers, on real hosts.

- **How it showed.** A device's link dropped packets for 11 s. The close arrived 8 s after the lockout, and passed the device's check of its expiry.
- **Cause.** [CG12](CG12-close-waits-in-the-broker.md)'s fix told only the broker.
- **Fix.** The `expires` of a close is 5 s after it is sent. A device that does not check it can still act late, which is a hard limit.
- **Cost.** A device whose clock is over 5 s ahead refuses closes.
- **Tests.** `TestOnlyACloseTellsItsDeviceToTakeItSoonOrNever`.
