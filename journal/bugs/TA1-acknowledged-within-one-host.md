# TA1: an `acknowledged` message between two agents of one host was lost with one disk

State: fixed

**Found by** a model-run test of messages, on real processes.

**How it showed.** `qmesh send --until acknowledged` succeeded for a receiver on the same host. That host lost its disk, and the receiver got neither the message nor a gap.

**Cause.** A host's channel to itself acknowledged like any other, though both copies were on one disk.

**Fix.** Within a host a message stays `queued` until it is `consumed`. On real processes the same command now waits for the receiver.

**Test.** `TestMessageWithinOneHostIsNeverAcknowledged`.

**Cost.** A sender that waits for `acknowledged` from a receiver on its own host waits until that confirms, or the message expires.
