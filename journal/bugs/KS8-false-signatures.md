# KS8: a false signature on a round was charged to nobody

State: fixed

Known from [one-faulty-host.md](../one-faulty-host.md). [The rest of the row](KS8-shares-of-a-relay.md) is about relays.

**Fix.** A false signature on a round now costs its sender what any falsehood does, and a sender that is shunned gets no check. `TestFalseSignatureOnAPresentRoundIsChargedToItsSender` shows it.
