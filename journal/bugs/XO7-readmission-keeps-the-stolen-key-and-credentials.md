# XO7: a readmission kept a stolen key

State: fixed

Found by a model-run test of evidence and watching.

- **How it showed.** All stolen credentials still worked.
- **Cause.** `--readmit` took a next key, or one that was already rotated in.
- **Fix.** `draft` refuses both. `enrol` refuses a next key that was renamed to be the folder's own. One that is copied into an empty folder cannot be told from a new one.
- **Cost.** A readmission always needs a new folder.
- **Tests.** `TestReadmissionTakesNoKeyFromTheStolenDisk`, `TestANextKeyThatWasRenamedDoesNotPassForANewMachines`. The case `readmission-keeps-the-stolen-key-and-credentials` passes.
