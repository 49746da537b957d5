# NO6: with a file lost from the office, `draft` began a second branch and undid a revocation

State: fixed

**Found** by a model-run test of the operator's tools. The folder had manifests 1 and 3, and the tools signed another 2.

**Cause.** A folder's chain ends at the first gap. That suits a host, whose neighbours fill it.

**Fix.** `draft`, `review` and `sign` refuse a folder with a gap, and name the file. `install` fills a gap only with what the next file follows. The loss of the newest file cannot be seen at the office; hosts then refuse the result.

**Test.** `TestOfficeWithALostManifestBeginsNoBranch`.

**Cost.** The office must hold every manifest.
