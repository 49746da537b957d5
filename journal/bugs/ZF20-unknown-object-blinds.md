# ZF20: one unknown object blinded the gateway

State: fixed

Found by a model-run test of the gateway.

It shares its fix with [ZS11](ZS11-unknown-object-blinds.md), and has no test of its own.
