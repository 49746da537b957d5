# ZS16: a token's key in DER was refused

State: fixed

Found by a model-run test of tokens.

- **How it showed.** `draft` found no key.
- **Cause.** Only text was read.
- **Fix.** DER is read.
- **Cost.** None that is known.
- **Tests.** `TestTokensPublicKeyIsReadInDER`. The case `token-key-from-new-opensc-is-refused` passes.
