# `terrace up` trusted a removed authority again

**Found by** the independent check of the guards.

**How it showed.** After the manual's move to a new authority, a restart of `terrace up --tls` let the old admin key install a plan.

**Cause.** The old `authority.pem` was still in the folder. Issuing added it back to `ca.pem`, and replaced each certificate that it had not signed.

**Fix.** An authority that a `ca.pem` lacks, beside a newer one, was removed. Issuing then keeps the certificates that are there, and refuses with the remedy if one must be made.

The first attempt treated every unlisted authority as removed. `TestAMoveToANewAuthorityShutsOutAConnectedKey` failed, rightly: a new authority joins the list in just that way.
Their ages tell the two cases apart.

**Test.** `TestARemovedAuthorityStaysRemoved`. The first script passes, and the cluster starts.

**Cost.** The move has a fourth step, which is due before the next renewal.
