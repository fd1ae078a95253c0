package controller

import (
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// describeCertificates adds to a status the certificates that this replica, or a node that reports, has found near their end.
func (c *controller) describeCertificates(status *admin.Status, reports rules.Reports) {
	endings := c.node.Credential.Endings()
	for _, report := range reports {
		endings = append(endings, report.Certificates...)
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
		problem(status, "certificate_ending", "Run terrace certs again, and copy each folder to its machine. Nodes need no restart.",
			"certificates are near their end, after which other nodes refuse their holders: %s", strings.Join(list, ", "))
	}
}
