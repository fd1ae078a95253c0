package controller

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

const (
	// recent is how long a report counts as a node's present state.
	recent = 6 * time.Second
	// relayTimeout lets a node try the leader itself, if that is cut off only from the controller that it asked.
	relayTimeout = time.Second
)

// reports is the last report of each node. Only the leader has them all.
type reports struct {
	mu   sync.Mutex
	last map[string]receivedReport
}

type receivedReport struct {
	report *controlapi.NodeReport
	at     time.Time
}

func (r *reports) add(report *controlapi.NodeReport) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.last == nil {
		r.last = map[string]receivedReport{}
	}
	r.last[report.Node.ID] = receivedReport{report, time.Now()}
}

// hasEngine reports whether any engine's report is fresh.
func (r *reports) hasEngine() bool {
	for _, report := range r.within(rules.DownAfter) {
		if report.Node.Tier == plan.Engine {
			return true
		}
	}
	return false
}

// enginesAhead returns how far the engines' time is ahead of this controller's clock, or 0 if the delay of reports could explain that.
func (r *reports) enginesAhead() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	var offsets []time.Duration
	for _, h := range r.last {
		if h.report.Clock != 0 && time.Since(h.at) <= rules.DownAfter {
			offsets = append(offsets, time.Until(time.UnixMilli(h.report.Clock))+time.Since(h.at))
		}
	}
	slices.Sort(offsets)
	if len(offsets) == 0 || offsets[len(offsets)/2].Abs() < time.Second {
		return 0
	}
	return offsets[len(offsets)/2]
}

// within returns the reports that are at most so old.
func (r *reports) within(age time.Duration) rules.Reports {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.last, func(_ string, h receivedReport) bool { return time.Since(h.at) > rules.DownAfter })
	fresh := rules.Reports{}
	for id, h := range r.last {
		if time.Since(h.at) <= age {
			fresh[id] = h.report
		}
	}
	return fresh
}

// relayReport returns the handler of a node's own call. Each controller keeps the reports that pass through it, for
// a status while none leads, and for when it takes over.
func (c *controller) relayReport(toLeader handler[controlapi.NodeReport, controlapi.ReportReply]) handler[controlapi.NodeReport, controlapi.ReportReply] {
	return func(ctx context.Context, r controlapi.NodeReport) (controlapi.ReportReply, error) {
		err := wire.CheckCaller(ctx, wire.Identity{Role: wire.Role(r.Node.Tier), ID: r.Node.ID})
		if err == nil && c.store.StoreID() == "" { // The node may be another cluster's.
			err = errNoStore
		}
		if err == nil {
			_, err = c.report(ctx, r)
		}
		if err != nil {
			return controlapi.ReportReply{}, err
		}
		ctx, cancel := context.WithTimeout(ctx, relayTimeout)
		defer cancel()
		return toLeader(ctx, r)
	}
}

// report takes a node's report. It commits nothing, so it works while the store is down. The duty that watches nodes acts on it.
func (c *controller) report(_ context.Context, r controlapi.NodeReport) (controlapi.ReportReply, error) {
	state := c.catalogCopy.current()
	err := state.CheckNode(r.Node)
	if err != nil {
		return controlapi.ReportReply{}, err
	}
	c.reports.add(&r)
	rollingOut := state.Catalog().Building()
	if !state.Knows(r.Node) || rollingOut && r.Node.Tier == plan.Engine {
		c.reported.Send()
	}
	return controlapi.ReportReply{Clock: now()}, nil
}
