# KL7: `plan` accepted a network that missed a round

State: open

Found by playing the networks that `plan` accepts: 1 of 56 missed a round ([sizing.md](../sizing.md)). Its arithmetic leaves out hubs' messages, and the cost of closing.

No fix was tried, and it has no expected failure.
