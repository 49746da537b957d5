# XD1: a meter that showed a trip before the contact doubled the shed

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault. Shed 24 MW. The RTU's meter shows a trip 1 s before its status point.
- **How it showed.** 36 to 48 MW go off and stay off. `feeders` exits 0. With a lag of 0.1 s, 7 of 14 orders tripped too many; with 0.3 s, 12 of 14; with none, 0 of 14.
- **Cause.** A feeder that was opening counted with its present load, which was 0, so the whole order seemed to be missing.
- **Fix.** It counts with its load from before the step.
- **Tests.** `TestMeterThatShowsATripBeforeTheContactShedsNoMore`.
