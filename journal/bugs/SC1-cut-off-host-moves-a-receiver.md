# SC1: a host that was cut off moved a receiver, and an acknowledged message vanished

State: fixed

Found by a model-run test of messages, on real hosts. Version 3 has no such check at all.

**How it showed.** Only the receiver's host held "open". A manifest that moved the receiver was published at a host that was cut off. The receiver got neither "open" nor a gap.

**Cause.** A host that lost an agent and gave no answer counted as dead. Only for a retirement did the publishing host ask whether it was itself the one that was cut off.

**Fix.** It asks that for a move too. The silent hosts that lose agents count for neither side, so that agents can be moved off any number of dead ones.
A cut-off host that moves agents from most of the mesh at once therefore still passes, like one that retires most of it.

**Test.** `TestHostThatIsCutOffMovesNoAgentFromASilentHost`.

**Cost.** Moving an agent off a silent host needs a publishing host that reaches most of the others.
