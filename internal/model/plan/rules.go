package plan

// RuleGroup is a group of recording and alerting rules that the engines evaluate.
type RuleGroup struct {
	// File is where it was read.
	File string `json:"file"`
	// Text is a Prometheus rule file that has only this group.
	Text string `json:"text"`
}
