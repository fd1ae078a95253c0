# A reload that added the agent's own `host` ended live series

**Found by** the independent check of clients and connectors, at c6ea293.

**How it showed.** `external_labels: {host: ID}` was added to an agent's scrape configuration. Its series kept their labels, and yet each got a staleness marker.

**Cause.** The reload makes new targets, and the old ones end their series two intervals later. Such a marker is dropped if the series has a newer sample. But the order was kept by the labels
from before the agent adds its `host`, so the old and the new series seemed to be two. A target label did the same.

**Fix.** The order ignores a source label that names the agent itself.

**Test.** `TestAReloadThatSpellsOutTheAgentsOwnSourceEndsNoSeries` in `internal/role/agent/scraper`.

**Cost.** None.
