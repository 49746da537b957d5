# IM9: a gateway behind thin lines never tripped, and nothing paged

State: fixed

Found by a model-run test of the clients, behind two lines of 32 kbit/s.

- **Cause.** The actuator's two loops and the host's follower each asked all voters once or twice a second. That filled the line, and [IM8](IM8-far-gateway-never-trips.md) followed.
- **Fix.** A host's surveys [take turns by the line](../waits-by-the-line.md), and those loops rest in proportion.
- **Test.** `TestReadersThatNeverPauseAllGetTheirAnswersOnAThinLine`.
- **Cost.** On such a line an order comes seconds after its tally.
