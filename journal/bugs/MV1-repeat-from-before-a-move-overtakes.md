# MV1: a message that was repeated before its sender moved away and back came after later ones

State: fixed

Found by the simulator, in a model-run batch of 3,000 `mishaps` with more moves than usual. It was not tried on real hosts.

- **How it showed.** A host that was cut off restarted, and its agent repeated "open". The agent was moved, sent "close", and was moved back. The receiver got "close" and then "open". No disk was harmed.
- **Cause.** A repeat counted for the rest of the host's start. After the agent's return, that start has a new life with a later era, and the old repeat passed for one of that life.
- **Fix.** A repeat counts only in the life that took it (`retakenBy` in `mailbox/damage.go`).
- **Cost.** Such a message is a gap, unless the agent repeats it after its return.
- **Test.** `TestRepeatFromBeforeAMoveDoesNotCountAfterTheSendersReturn`, which failed before.
