# A lost region paged for each instance (32.25)

**Found by** a model testing rules.

**How it showed.** Series had both `host` and `instance`. An alert on low traffic `by (instance)` paged for all 12 hosts of a lost region, beside `TerraceDataMissing`.

**Cause.** An alert was about a host only if both named their source by the same label.

**Fix.** It is about the host of any series that has the source label which the alert has, with the same value.

**Test.** `TestALostRegionPagesForNoHostByAnotherSourceLabel`.

**What is left.** A label that is no source label, such as `pod` by default, names no host. An alert by it begins in a lost region, as one by `service` does.
