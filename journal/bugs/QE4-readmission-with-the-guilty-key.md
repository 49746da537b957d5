# QE4: `--readmit` succeeded with no new key, for a host that had ever been rotated

State: fixed

Found by a model-run test of containment, on real hosts.

**How it showed.** The review said that the host loses its quarantine. The manifest named the convicted key again, and the host stayed out.

**Cause.** A rotated host may be readmitted under its present key, to settle a proof against an earlier one. Nothing asked whether the present one was the guilty.

**Fix.** The tools and `publish` refuse that by the proofs, as they do a rotation.

**Test.** `TestNoHostIsReadmittedUnderTheKeyThatIsProvedGuilty`.

**Cost.** None.
