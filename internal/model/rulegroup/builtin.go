package rulegroup

// The alerts that the engines send by themselves.
const (
	StoreDownAlert    = "TerraceRawStoreDown"
	StoreGapAlert     = "TerraceRawStoreUnmended"
	DataMissingAlert  = "TerraceDataMissing"
	RulesFailingAlert = "TerraceRulesFailing"
)

// IsBuiltIn reports whether a rule has the name of one of those alerts.
func (o Output) IsBuiltIn() bool {
	switch o.Name {
	case StoreDownAlert, StoreGapAlert, DataMissingAlert, RulesFailingAlert:
		return o.IsAlert
	}
	return false
}
