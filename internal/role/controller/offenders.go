package controller

import (
	"fmt"

	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
)

// describeOffenders adds a problem for each of the few whose series the store's limits have lately refused most.
func describeOffenders(status *admin.Status, logs []admin.Log) {
	var all cardinality.Offenders
	for _, log := range logs {
		all = all.Add(log.Offenders...)
	}
	for _, o := range all[:min(len(all), examples)] {
		subject := fmt.Sprintf("new series of the %s %q", o.Kind, o.Name)
		switch {
		case o.Kind == cardinality.Node:
			subject = "all new series of a raw node"
		case o.Kind == cardinality.Writer && o.Name == "":
			subject = "new sources of direct writes"
		case o.Kind == cardinality.Writer:
			subject = fmt.Sprintf("new sources of the agent %q", o.Name)
		}
		problem(status, "series_limit",
			"Find the label that grows on the console's Series page, and drop it at the sender or the agent. This notice ends 5 minutes after the last refusal.",
			"%s are refused (%d times), such as %s: %s", subject, o.Refusals, o.Example, o.Cause)
	}
}
