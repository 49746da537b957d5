# LN9: beside a gateway of version 7, a rotation opens a feeder for one that cannot close

State: fixed

Found by [the drawn nights](../switching-nights.md), in which two gateways' reports lacked this release's fields.

- **How it showed.** An order of 18 MW rotated. Two shed feeders had no count of operations. Two others were opened for them, neither closed, and 30 MW stayed off.
- **Cause.** Only this release's gateways report why a breaker could not close. For an older one the desk went by the permit and the lockout, as it did in [IO6](IO6-rotation-piles-up-feeders.md).
- **Fix.** Swap only what can come back. Only a try shows that of such a feeder, so it is closed first, one at a time, and its relief opens once that is seen. A spared one is closed first too. Reports say `explains` from now on.
- **Tests.** `TestRotationBesideGatewaysOfVersion7OpensNothingForAFeederThatCannotClose`, `TestRotationGoesOnBesideGatewaysOfVersion7AndAFeederThatCannotClose`.
- **Cost.** Until its gateway is upgraded, each such swap leaves the order one feeder short for a second or two, and the plan says so. Each try at a feeder that cannot close holds up the others' turns for about 40 s.
- **Not chosen.** To pass such feeders over, which would stop the rotation during an upgrade. To go by the signed row, which shows neither a clock nor the file's other guards.

These are seeds 7000 to 7089, of the kinds `old-reports`, `unguarded`, `one-clock` and `spare`.

| Desk | Nights with a trip too many | Nights whose order did not rotate |
| --- | --: | --: |
| As it was | 15 | 2 |
| Closes such feeders first | 4 | 0 |
| And opens no other's relief during such a try | 2 | 0 |

In those two a feeder had failed to close, and a sag's shed then held it too. The order hands such a feeder over to the sag and makes up for it, and the screen names it. The judge still counts it as the order's.
In 42 of the nights, before and after, the old reports showed [ID9](ID9-reserve-at-rest-is-called-shed.md), which became [LN19](LN19-reserve-of-version-7-is-called-shed.md).
