# XD21: a rotation tripped feeders that relieved nobody

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault. A feeder of 10 MW is off, and the others carry 9 in all.
- **How it showed.** They trip again and again, with 19 MW off, and it is never relieved.
- **Cause.** It opened whatever was next in line, even if that was too little to let one come back.
- **Fix.** It opens only a set that frees a feeder which is due.
- **Tests.** `TestRotationTripsNoFeederThatRelievesNobody`.
