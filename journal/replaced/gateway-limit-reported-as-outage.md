**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# A query too costly for Cortex's store gateways was reported as an outage

**Found by** the independent check on Cortex.

**How it showed.** A query of old blocks past `max_fetched_series_per_query` got "the raw store cannot be read; check that it is up".

**Cause.** Gateways word the refusal differently from queriers ("exceeded series limit"), and only the queriers' wording was known. So a refill did not halve such a read either.
Test rings had no blocks, and so never asked a gateway.

**Fix.** Both wordings count as too large. So does gRPC's, for one series of over 100 MB, which a later check met.

**Test.** `TestAStoreGatewaysLimitIsNoOutage`. With real Cortex the answer now says that the query is too costly.

**Cost.** None.
