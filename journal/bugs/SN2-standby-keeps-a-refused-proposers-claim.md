# SN2: a standby kept a refused proposer's claim, and the slot stayed empty

State: fixed

Found in the logs of a model-run test of an overloaded mesh.

- **How it showed.** After an overload, an acting host yielded slots to a standby that opened none.
- **Cause.** A standby gives back a claim unless a proposal of its own is waiting. A wait for a named slot that came to nothing left that mark set.
- **Fix.** Only a wait for any slot sets it. A named slot has its own mark, which lapses with the slot.
- **Test.** `TestStandbyThatOnceWaitedInVainStillGivesBackARefusedProposersClaim`.
