package plan

// RuleGroup is a group of recording and alerting rules that the engines evaluate.
type RuleGroup struct {
	// File is where it was read. For a text within another file, it ends in a colon and that text's line.
	File string `json:"file"`
	// Object names the Kubernetes object in File that has the group, if any, and the key of a ConfigMap's entry.
	Object string `json:"object,omitempty"`
	// Text is a Prometheus rule file that has only this group.
	Text string `json:"text"`
	// ID is set by the controller. Installs of 0.4.0 have none.
	ID RuleGroupID `json:"id,omitzero"`
	// RuleNumbers is set by the controller too. It has the number of each rule among those with its name and labels,
	// unless that is their order.
	RuleNumbers []int `json:"rule_numbers,omitempty"`
}

// RuleGroupID tells apart an owner's groups of one name. A group gets it at its first install, and keeps it.
type RuleGroupID struct {
	// File is the last element of RuleGroup.File at that install.
	File string `json:"file"`
	// Number counts from 1.
	Number int `json:"number"`
}

// RuleVersion is a group as it stood between two installs. Each time of a recorded series is mended by its own version.
type RuleVersion struct {
	RuleGroup
	// Since is the time of the install that brought it. Until is that of the one that edited or removed it, or 0.
	Since, Until int64
	// Undrafted is set if a release up to 0.4 installed it, and so may have recorded points that are not drafts.
	Undrafted bool `cbor:",omitempty"`
	// Yields has the metrics of which its rules leave out the series that senders write: those that a team has begun to record by itself.
	Yields []string `cbor:",omitempty"`
}
