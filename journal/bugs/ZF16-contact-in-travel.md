# ZF16: a contact that travelled kept its permit

State: fixed

Found by a model-run test of the gateway.

It shares its fix with [ZS4](ZS4-contact-in-travel.md), and has no test of its own.
