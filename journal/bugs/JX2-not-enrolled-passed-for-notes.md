# JX2: a column headed "Not enrolled" passed for notes

State: fixed

Found by a model-run test of version 6.

- **Cause.** A heading lost its spaces before it was compared with "note". So "Not exempt" was dropped in silence too.
- **Fix.** The heading must begin with the whole word, in every kind of sheet.
- **Tests.** `TestOnlyAColumnOfNotesIsPassedOverInSilence`.
