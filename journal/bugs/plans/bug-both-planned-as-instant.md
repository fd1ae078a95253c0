# A Grafana query of type "Both" was planned as instant only

**Found by** the second independent check of clients.

**How it showed.** `plan check` said `summary` for a panel with a minimum interval of 10s, and its graph came from raw.

**Cause and fix.** The importer read `instant` and never `range`. With both set, it now plans the graph's steps as well.

**Test.** A case of `TestPanelTiming` in `internal/planning/importer`.

**Cost.** Such panels get the summaries that their graphs need.
