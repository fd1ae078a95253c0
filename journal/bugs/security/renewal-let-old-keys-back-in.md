# A renewal let a former authority's keys back in (9.6)

**Found by** a model that followed the manual's steps for a new authority, and then those for a renewal.

**Cause.** The last step replaced only `authority.pem` in the old folder. `terrace certs` kept each machine's old `ca.pem` and certificates there, and said to copy them.

**Fix.** The command fails if a folder does not trust the authority beside it. The manual says to renew in the new folder.
It does not rewrite such a folder, since it cannot tell which of the two authorities is the stolen one.

**Test.** `TestARenewalHandsOutNoFolderOfAFormerAuthority`, which failed before.
