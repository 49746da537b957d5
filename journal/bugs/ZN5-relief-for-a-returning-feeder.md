# ZN5: a rotation relieved a feeder that had come back from another authority, and could not close

State: fixed

Found by [the drawn nights](../switching-nights.md), in seed 3301010.

- **How it showed.** A shed feeder left the authority and came back, and its gateway restarted between. Another was opened for it, and both stayed off.
- **Cause.** The gateway reported a permit. It ended that only at the next step, when it found an older release that another process might have carried out.
- **Fix.** Such a feeder is closed first, as in [LN9](LN9-rotation-beside-version-7-opens-one-too-many.md), and its relief opens once that is seen.
- **Test.** `TestRotationOpensNothingForAFeederThatHasComeBackFromAnotherAuthorityAndCannotClose` fails without it.
- **Cost.** That one swap leaves the order a feeder short for a second or two.
