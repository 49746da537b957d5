# EA2: streams of reflection counted against no share

State: fixed

Found by a model's reading of the API, and shown on a host inside a test.

**How it showed.** A caller could hold 1,024 streams of gRPC's reflection on each of its connections, far above any limit on calls. Each costs the host a goroutine. The memory was not measured.

**Cause.** Reflection and the health check need no credential, so they bypass the guard that counts calls.

**Fix.** A connection may have four such calls at once. More get `resource_exhausted`.

**Test.** `TestAConnectionHoldsFewCallsThatNeedNoCredential`.
