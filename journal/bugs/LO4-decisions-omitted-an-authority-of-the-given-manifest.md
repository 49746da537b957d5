# LO4: `decisions` omitted an authority of the given manifest

State: fixed

Found by a model-run test of the operator's tools, on real hosts.

- **How it showed.** An authority was founded beyond a split. On the near side, `decisions --manifest NEWEST` left it out, and exited with 0.
- **Cause.** The list took its authorities from the source's manifests alone.
- **Fix.** A source vouches for nothing from the start of a term that it has not heard of, and that needs no voters before it: a first, a revived or a forced one. `verify` and `incident` follow the same rule.
- **Test.** `TestSourceVouchesForNothingThatANewerTrustedManifestPutsInDoubt`
