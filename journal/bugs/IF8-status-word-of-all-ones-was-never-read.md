# IF8: a status word of all ones was never read

State: fixed

Found by a model-run test of other people's devices, on real hosts.

- **How it showed.** A controller showed a closed breaker as 65535, and the file said so. The breaker earned no permit, and no restore closed it.
- **Cause.** The Modbus client took 65535 and 32768 for "no value" at every point.
- **Fix.** It passes the number on with that doubt, and the point takes it if a `position` names it.
- **The same elsewhere.** A lockout that showed 65535 for under 10 s counted only as unread, and the restore closed. It now counts as having been set.
- **Tests.** `TestWordForNoValueIsReadWhereTheFileNamesItAsAPosition`, `TestLockoutThatHasShownAWordForNoValueHasBeenSet`.
- **Cost.** A lockout that truly has no value for a moment leaves a shed feeder to a person.
