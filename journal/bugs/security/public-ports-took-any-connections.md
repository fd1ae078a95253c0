# A raw node's public port took any number of connections (6.12)

**Found by** a model testing access. The port held all 12,000, where the limit is 10,000.

**Cause.** Only engines and agents had the limit, since other public ports serve a whole fleet's nodes. That is true only without certificates.

**Fix.** Every node with a peer port limits its public one.

**Test.** `TestWithCertificatesEveryRoleLimitsItsConnections` checks that each role has a limiter, and fails without the fix.
