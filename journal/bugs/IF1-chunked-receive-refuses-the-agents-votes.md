# IF1: a waiting call in chunks had its agent's votes refused

State: fixed

Found by a model-run test with other people's clients. Some HTTP libraries send even small bodies in chunks. While such a `Receive` waited, 0 of 4 motions won.

**Cause.** A request of unknown length was charged the most that its call takes, which is 20 MiB for `Receive`.

**Fix.** It is charged as it is read, and judged as if it had announced that much.

**Tests.** `TestCallInChunksCostsWhatItHasSent`. `TestLargeCallInChunksPassesAloneAndCountsAgainstItsAgent` shows that the limits still hold.
