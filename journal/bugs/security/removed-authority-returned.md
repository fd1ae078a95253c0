# `terrace up` trusted a removed authority again

**Found by** the independent check of the guards.

**How it showed.** After the manual's move to a new authority, a restart of `terrace up --tls` let the old admin key install a plan.

**Cause.** The old `authority.pem` was still in the folder. Issuing added it back to `ca.pem`, and replaced each certificate that it had not signed.

**Fix.** Issuing never changes a `ca.pem` that lists an authority. It keeps every certificate that this list trusts, and refuses with the remedy if it must make one and is not listed.

That was the first attempt, less the kept certificates. A unit test then failed, since it let a new authority add itself to the list. So the second attempt told new from removed by age.
The independent check of that fix broke it twice: with a successor that was made earlier, and with a restart between two steps of the move, which issued all certificates
again under the old authority. The manual never let an authority add itself, so the test now takes the manual's steps.

**Test.** `TestAMoveToANewAuthorityIsNeverUndone`. All three scripts pass.

**Cost.** The move has a fourth step, which is due before the next renewal.
