# XO7: a readmission kept a stolen key

State: fixed

Found by a model-run test of evidence and watching.

- **How it showed.** All stolen credentials still worked.
- **Cause.** `--readmit` took a next key, or one that was already rotated in.
- **Fix.** `draft` refuses both.
- **Cost.** A readmission always needs a new folder.
- **Tests.** `TestReadmissionTakesNoKeyFromTheStolenDisk`. The case `readmission-keeps-the-stolen-key-and-credentials` passes.
