# XQ9: changed votes leave no proof

State: open

Known issue (Dealing with an intruder): Changed votes leave no proof.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A faulty cut vertex changes each vote that it relays, signs its frames, and logs the votes as unproved.
- **How it shows.** No proof, and `qmesh audit` calls its log sound. **This is the known K19,** now with a script.
- **What is right.** `forged-relay`, as in the control.
- **Cause, by reading.** block/leaf.go `sentLeaf.offence` passes every `tagUnproved` leaf.
- **Tests.** None yet.
