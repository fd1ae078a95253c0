package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/model"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// checkAgentCertificates is the duty that calls each agent in turn, and each time those whose certificates were found near their end.
// A call shows the callee's certificate, and no other node calls an agent while there is no plan.
func (c *controller) checkAgentCertificates(ctx context.Context) {
	const every, atOnce = 5 * time.Second, 10
	var rest []header.Agent
	ending := map[wire.Identity]header.Agent{}
	for c.node.Credential != nil && await.Sleep(ctx, every) {
		state, leads := c.leading()
		if !leads {
			continue
		}
		if len(rest) == 0 {
			reading, cancel := c.store.WithTimeout(ctx, storeTimeout)
			_ = c.readWriters(reading) // What the logs last said will do.
			cancel()
			rest = slices.Collect(maps.Values(c.seen.facts().countFleet(state.Catalog()).agents))
		}
		visited := maps.Clone(ending)
		for range min(atOnce, len(rest)) {
			visited[wire.Identity{Role: wire.Agent, ID: rest[0].ID}], rest = rest[0], rest[1:]
		}
		var calls sync.WaitGroup
		for _, m := range visited {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, every)
				defer cancel()
				_, _ = wire.Ping.Call(ctx, c.node.Transport, wire.Peer{ID: m.ID, URL: m.Address}, wire.Empty{}) // it may be gone
			})
		}
		calls.Wait()
		clear(ending)
		for _, e := range c.node.Credential.Endings() {
			if m, ok := visited[e.Holder]; ok {
				ending[e.Holder] = m
			}
		}
	}
}

// describeCertificates adds to a status the certificates that this controller, a node that reports or a log's owner has found near their end,
// and those that are unconfined.
func (c *controller) describeCertificates(status *admin.Status, reports rules.Reports, logs []admin.Log) {
	describeUnconfined(status, logs)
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
