package rulegroup

import (
	"slices"
	"strings"
)

// The alerts that the engines send by themselves.
const (
	StoreDownAlert    = "TerraceRawStoreDown"
	StoreGapAlert     = "TerraceRawStoreUnmended"
	DataMissingAlert  = "TerraceDataMissing"
	RulesFailingAlert = "TerraceRulesFailing"
)

// OwnPrefix begins the name of each metric in which the engines keep the state of rules.
const OwnPrefix = "terrace:"

// IsBuiltIn reports whether a rule has the name of one of those alerts or metrics.
func (o Output) IsBuiltIn() bool {
	if o.IsAlert {
		return slices.Contains([]string{StoreDownAlert, StoreGapAlert, DataMissingAlert, RulesFailingAlert}, o.Name)
	}
	return strings.HasPrefix(o.Name, OwnPrefix)
}
