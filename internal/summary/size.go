package summary

// Size is a summary's measured cardinality over some contributors.
type Size struct {
	// Series and Samples count the input: series selected, and their samples a minute.
	Series, Samples int64
	// AgentSeries and AgentGroups are those of the worst single contributor.
	AgentSeries, AgentGroups int64
}
