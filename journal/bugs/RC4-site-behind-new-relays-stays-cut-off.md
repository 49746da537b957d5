# RC4: a site behind two new relays stayed cut off for good

State: fixed

Found by a model-run test of the operator's tools, on real hosts. The fix of [PB1](PB1-new-host-spreads-a-refused-manifest.md) caused it.

**Cause.** A new host whose neighbours were all new kept its note. The site behind it had to ask the mesh, and had no link.

**Fix, test and cost.** See [RC2](RC2-lagging-host-refuses-what-the-mesh-runs-on.md).
