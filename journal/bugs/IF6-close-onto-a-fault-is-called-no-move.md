# IF6: a close onto a fault was reported as no move

State: fixed

Found by a model-run test with other people's devices.

- **How it showed.** Protection tripped the breaker before the next poll. The dispatcher read that it had not been seen to move, which invites a second close.
- **Cause.** The alarm went by the contact alone, though the counter had risen.
- **Fix.** It says that the breaker has moved, is open again, and may have closed onto a fault.
- **Test.** `TestCloseOntoAFaultIsNotCalledNoMove` and `TestCloseOntoAFaultNeedsAttention`
