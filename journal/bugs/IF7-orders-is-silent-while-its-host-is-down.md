# IF7: `qmesh orders` was silent while its host was down

State: fixed

Found by a model-run test with other people's clients. A shed was saved and expired, with no `trouble` and no line in the log.

- **Cause.** Only refused manifests, unverified slots and handovers were trouble.
- **Fix.** `Actuator.Blind` is too: a host that is silent for 5 s, or newest slots or a slot in force that it cannot read for 15 s. A voting host of a quiet authority is asked only every 30 s, so there it takes 45 s.
- **Test.** `TestActuatorSaysWhileOrdersMayBePassingBy`.
- **Cost.** While it cannot read, an actuator on a voting host lists the slots every 10 s or sooner.
