# After an upgrade or an import, hosts had no region (9.2)

**Found by** a model testing the operator's tools. A region's 12 hosts stopped, of 162 in all. Their alerts resolved, and `TerraceDataMissing` did not fire.

**Cause.** A source counted in its shard's region. A shard has that of its first writer, and an import has none.

**Fix.** In a shard with no region, a source counts in that of its first agent. The aggregator reports such a shard by region. This also mends stores that 0.4.0 has upgraded.
Moving the source to another shard was not tried. That a source never moves is what keeps it from counting twice.

**Test.** `TestHostsWithImportedHistoryCountInTheirAgentsRegion`.

**What remains.** Such a shard may be served by an aggregator of any region, so its panes can cross regions. The fleet's table of shards lists it under none.
