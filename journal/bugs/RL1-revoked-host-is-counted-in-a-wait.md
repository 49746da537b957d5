# RL1: voters endorsed a tally that counted a revoked host

State: fixed

Found by a model's reading of the code, during a test of containment, and shown on simulated hosts.

**How it showed.** A manifest revoked a voter, and its handover waited. A faulty opener that held the revoked key added a ballot of that host, and honest voters endorsed the tally.

**Cause.** Only the opener left revoked hosts out. Voters looked for proofs alone.

**Fix.** A voter refuses a tally that counts a host which was revoked in the manifest that it held when the round reached it.

**Test.** `TestNoTallyOfAWaitCountsARevokedHost`.

**Cost.** An honest opener loses one round if it still counts that host after the voters have the manifest.
