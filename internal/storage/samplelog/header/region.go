package header

// RegionIn returns a source's region, given its shard's. The shards of an import or an upgrade have none, and a source
// never moves. So there it has the region of its first agent.
func (s Source) RegionIn(shardRegion string) string {
	if shardRegion != "" || len(s.Hints) == 0 {
		return shardRegion
	}
	return s.Hints[0].Region
}
