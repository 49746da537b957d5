# EA3: connections that had closed ended a neighbour's greeting

State: fixed

Found by a model's reading of the links, and shown on the fake clock.

**How it showed.** A greeting was ended after any 64 later connections, even if they had all closed. So a fast scanner could keep a distant neighbour's dials out.

**Cause.** The greetings were a ring, which took no note of their ends.

**Fix.** Only those under way count. Strangers that hold 64 open still push out the oldest, and the host still dials its neighbours itself.

**Test.** `TestOnlyOpenConnectionsPushOutASlowGreeting`.
