# GA11: `restore --except` closed the feeder that it seemed to leave out

State: fixed

Found by a model-run test on real hosts.

- **How it showed.** With six feeders off, `qmesh restore north --except s1a --yes` closed `s1a` 2 s later, ahead of its stage. That was as designed, but the words say the opposite.
- **Fix.** A restore refuses to spare a feeder that an order has off, and says that `qmesh open` keeps it off. It still spares one that is on, and `shed` spares either.
- **Test.** `TestRestoreExceptAFeederThatIsOffIsRefusedSinceItWouldCloseThatOneFirst`.
