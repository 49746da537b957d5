# LW5: a sound close was called a trip by protection

State: fixed

Found by a model-run test of the fixes, on real hosts. No release had it.

- **How it showed.** The counter moved with the command, and the contact up to 3 s later. `qmesh close` exited with 1, and 3 of 8 restores spoke of protection for a moment.
- **Cause.** The fix of [IF6](IF6-close-onto-a-fault-is-called-no-move.md) went by the counter alone.
- **Fix.** That takes a contact that has turned, or that still reads open twice `confirm_within` after the count has moved.
- **Test.** `TestCountThatMovesAheadOfItsContactIsNoCloseOntoAFault`
