# K4: an RTU's old answer passed for fresh, and hid a lockout

State: fixed

Found by reading the design.

It shares its fix with [ZS1](ZS1-old-answer-passes-for-fresh.md), and has no test of its own.
