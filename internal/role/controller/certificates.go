package controller

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// describeCertificates adds to a status the certificates that this controller, a node that reports or a log's owner has found near their end,
// and those that are unconfined or refused.
func (c *controller) describeCertificates(status *admin.Status, reports rules.Reports, logs []admin.Log) {
	describeUnconfined(status, logs)
	describeRefused(status, logs)
	c.describeRevocations(status, reports, logs)
	endings := c.node.Credential.Endings()
	for _, report := range reports {
		endings = append(endings, report.Certificates...)
	}
	for _, log := range logs {
		if !log.Down {
			endings = append(endings, log.Certificates...)
		}
	}
	var list []string
	for _, e := range certs.Soonest(endings) {
		if left := time.Duration(e.At-status.Time/1000) * time.Second; left <= 0 {
			list = append(list, fmt.Sprintf("%s (ended)", e.Holder))
		} else {
			list = append(list, fmt.Sprintf("%s (%v left)", e.Holder, model.Duration(left)))
		}
	}
	if len(list) == certs.MaxEndings {
		list = append(list, "and perhaps more")
	}
	if len(list) > 0 {
		problem(status, "certificate_ending", "Run terrace certs again, and copy each folder to its machine. Nodes need no restart. An agent that enrolled says in its log why it cannot renew.",
			"certificates are near their end, after which other nodes refuse their holders: %s", strings.Join(list, ", "))
	}
}

// describeUnconfined lists the agents whose keys open every host. That is a problem unless an admin has chosen it.
func describeUnconfined(status *admin.Status, logs []admin.Log) {
	var all []certs.Unconfined
	for _, log := range logs {
		if !log.Down {
			all = append(all, log.Unconfined...)
		}
	}
	status.Unconfined = certs.FirstUnconfined(all)
	unchosen := slices.DeleteFunc(slices.Clone(status.Unconfined), func(u certs.Unconfined) bool { return u.Chosen })
	if len(unchosen) > 0 {
		problem(status, "certificate_unconfined", "Run terrace certs with --sources, and copy each folder to its machine. Nodes need no restart.",
			"the certificates of some agents list no sources, so their keys write and read every host: %s", admin.ListUnconfined(unchosen))
	}
}

// describeRefused names the agents whose samples the store refuses for their certificates.
func describeRefused(status *admin.Status, logs []admin.Log) {
	var outOfScope, shutOut []certs.Refused
	for _, log := range logs {
		for _, refused := range log.Refused {
			switch {
			case log.Down:
			case refused.Source != "":
				outOfScope = append(outOfScope, refused)
			default:
				shutOut = append(shutOut, refused)
			}
		}
	}
	if len(outOfScope) > 0 {
		problem(status, "agent_samples_refused", "Add the source to the agent's with terrace certs or a newer join token, or send it to another agent.",
			"some agents' samples are refused and lost, since their certificates do not list the source: %s", listRefused(outOfScope))
	}
	if len(shutOut) > 0 {
		problem(status, "agent_shut_out", "If the host is yours, give it its newest certificate or join token. Its samples wait meanwhile.",
			"some agents call with certificates that are no longer accepted: %s", listRefused(shutOut))
	}
}

func listRefused(all []certs.Refused) string {
	var list []string
	for _, refused := range certs.FirstRefused(all) {
		if refused.Source != "" {
			list = append(list, fmt.Sprintf("%s (%q)", refused.Agent, refused.Source))
		} else {
			list = append(list, fmt.Sprintf("%s (%s)", refused.Agent, refused.Why))
		}
	}
	if len(list) == certs.MaxRefused {
		list = append(list, "and perhaps more")
	}
	return strings.Join(list, ", ")
}

// describeRevocations names the servers that lack a revocation which another has. Those that do not say count as having all.
func (c *controller) describeRevocations(status *admin.Status, reports rules.Reports, logs []admin.Log) {
	byNode, newest := map[string]int64{}, int64(0)
	note := func(id string, at *int64) {
		if at != nil {
			byNode[id], newest = *at, max(newest, *at)
		}
	}
	note(c.node.ID, c.node.Credential.NewestRevocation())
	for _, report := range reports {
		note(report.Node.ID, report.NewestRevocation)
	}
	for _, log := range logs {
		if !log.Down {
			note(log.Owner.ID, log.NewestRevocation)
		}
	}
	maps.DeleteFunc(byNode, func(_ string, at int64) bool { return at == newest })
	if len(byNode) > 0 {
		problem(status, "revocation_missing", "Nodes pass a list on within seconds. If this lasts, run terrace certs, and copy these nodes' folders to them.",
			"some nodes lack the newest revocation, and still accept that key: %s", strings.Join(slices.Sorted(maps.Keys(byNode)), ", "))
	}
}
