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

// RuleLabel gives a series of ALERTS_FOR_STATE the id of its rule. Many teams' rules have the same name and labels.
const RuleLabel = "terrace_rule"

// AlertLabels are those that the engines give to the series of an alert.
var AlertLabels = []string{"alertname", "alertstate", RuleLabel}
