# FQ4: a slow clock at the office let a rotation end a quarantine

State: fixed

**Found** by a model-run test of containment, with the office's clock 5 minutes slow. All hosts freed the culprit.

The cause is that of [KS1](KS1-thief-of-a-retired-key.md): the draft's date was compared with a host's clock. No clock is read now, and the rotation is [refused](KS2-rotated-cheat-votes.md).

**Tests.** `TestConvictedKeyIsNotRotatedWhateverTheOfficesClock` and `TestRotationEndsNoQuarantineUnlessTheOperatorAsks`.

**Cost.** See [KS1](KS1-thief-of-a-retired-key.md).
