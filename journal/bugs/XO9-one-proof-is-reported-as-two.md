# XO9: one proof was reported as two

State: fixed

Found by a model-run test of evidence and watching.

- **How it showed.** A readmission doubled the count.
- **Cause.** Its file was named by its explanation, which changes.
- **Fix.** It is named by the key, and readers drop repeats.
- **Cost.** An older archive gains one more copy of each proof.
- **Tests.** `TestOneProofNeitherCountsTwiceNorStandsInForAnother`. The case `one-proof-is-reported-as-two` passes.
