# KS8: some work was charged to nobody

State: partly fixed

Known from [one-faulty-host.md](../one-faulty-host.md).

**Fix.** A false signature on a round now costs its sender what any falsehood does, and a sender that is shunned gets no check. `TestFalseSignatureOnAPresentRoundIsChargedToItsSender` shows it.

**Not tried.** One neighbour can still claim 16 shares of a link, and nothing bounds the bytes that an overloaded hub takes.
