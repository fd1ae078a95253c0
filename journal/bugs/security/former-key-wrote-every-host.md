# A confined host's former key wrote every host (bug 36.3)

A model that tested the guards found it. After web-1 was given narrower sources, its old key still wrote db-1. An enrolled one renewed itself, and did so three lifetimes later.

**Cause.** Each certificate was judged alone, and a renewal copied the caller's sources.

**Fix.** The first use of a later grant ends the certificates that have a source which it lacks. [The decision](../../decisions/the-newest-grant-is-the-only-one.md) has the options and the costs.

**Tests.** `TestANarrowerCertificateEndsTheWiderAtItsFirstUse` and `TestAFormerWiderCertificateNeitherRenewsNorEnrolsAgain`.
