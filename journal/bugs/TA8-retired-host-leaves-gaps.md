# TA8: retiring a sender's host makes gaps of its acknowledged messages

State: fixed

**In version 5.** A retirement in manifest format 3 is surely no revocation, so its messages are delivered. `TestAcknowledgedMessageOfAHostThatIsOnlyRetiredComes` passes, and `TestMessageOfAHostThatAnOlderFormatRetiredIsWithheld` guards the other side. The rest of this page tells of version 4.

**Found by** a model-run test of messages, on real processes.

**How it shows.** "open" is acknowledged, and waits for its receiver. A manifest retires the sender's host, and `publish` takes it. The receiver gets a gap, so the loss is not silent there. The manual named only revoked and quarantined hosts.

**Cause.** The inbox withholds the messages of any host that has left the mesh (`judgeKey`).

**Tried.** Withholding them only if the manifest says "revoked". The message then comes, but `TestWaitingMessageOfARevokedHostIsWithheld` fails.
Versions 2 and 3 wrote a revocation just as they wrote a retirement, and their manifests are still read. So a stolen host's command could be delivered, which is worse than a gap. It was not kept.

**Not tried.** A third value in the manifest, for a host that is retired and not stolen. That changes a signed format.

**Test.** `TestAcknowledgedMessageOfAHostThatIsOnlyRetiredComes` is an expected failure.
