# KT2: failing seeds and unsolved scenarios ran nowhere

State: fixed

Found by a model's reading of the journal against CI. Seven seeds of the simulator and the five cases of `scenarios/drawn/unsolved` broke promises, and CI was green.

**Fix.** `.ci/check-open-bugs` runs one list (since replaced by `ExpectFailure`) of tests that are expected to fail, with those cases in it. A failure counts only if it prints its symptom, so a test that no longer builds is not taken for its bug.
The seven seeds are now in `onceFailed`. They pass, which proves nothing, since any change draws them anew: KW5, KW6, KH1 and KH7 have tests of their own.

**A choice.** A test gets three tries. With one, a script whose set-up met a slow machine failed CI: that happened once in the first 11 that were tried.

**Cost.** One more step in CI, which has the machine to itself. The product is unchanged.
