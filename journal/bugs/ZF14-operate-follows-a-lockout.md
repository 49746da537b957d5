# ZF14: an operate left after the lockout had been read

State: fixed

Found by a model-run test of the gateway.

It shares its fix with [ZS2](ZS2-operate-follows-a-lockout.md), and has no test of its own.
