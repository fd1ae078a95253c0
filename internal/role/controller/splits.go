package controller

import "github.com/pellucid-freight/terrace/internal/serve/admin"

// describeSplits adds a problem for each of the first few targets that two HA pairs seem to share.
func describeSplits(status *admin.Status, logs []admin.Log) {
	listed := 0
	for _, log := range logs {
		for _, split := range log.Splits[:min(len(log.Splits), examples-listed)] {
			problem(status, "pairs_share_target", split.Remedy(), "%s", split.Problem())
			listed++
		}
	}
}
