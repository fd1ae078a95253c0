package controller

import (
	"context"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// costs divides the store's series and the engines' summaries among the owners.
func (c *controller) costs(ctx context.Context, _ wire.Empty) (costs admin.Costs, _ error) {
	state, reports := c.catalogCopy.current(), c.reports.within(recent)
	for _, o := range state.Catalog().Owners {
		costs.Add(o.Name, admin.Cost{})
	}
	for _, g := range state.Catalog().Generations {
		if g.Held() {
			addSummaries(&costs, state, state.Installed(g.Number), reports)
		}
	}
	for _, n := range state.Catalog().Nodes {
		if n.Tier == plan.Engine && reports[n.ID] == nil {
			costs.Missing = append(costs.Missing, fmt.Sprintf("The summaries of %s are left out, since it does not report.", n.ID))
		}
	}
	err := c.addSeries(ctx, &costs)
	if err != nil {
		costs.Missing = append(costs.Missing, fmt.Sprintf("No series are counted: %v.", storeError(err)))
	}
	return costs, nil
}

// addSeries adds none unless every log answers, since a part would pass for the whole.
func (c *controller) addSeries(ctx context.Context, costs *admin.Costs) error {
	ctx, cancel := c.store.WithTimeout(ctx, storeViewTimeout)
	defer cancel()
	logs, err := c.store.Teams(ctx)
	if err != nil {
		return err
	}
	for _, log := range logs {
		costs.TeamLabel = log.Limits.TeamLabel
		costs.Add("", admin.Cost{Series: log.Others})
		for team, series := range log.Series {
			if !utf8.ValidString(team) { // Neither a metric nor JSON could name it.
				team = ""
			}
			costs.Add(team, admin.Cost{Series: series})
		}
	}
	return nil
}

// addSummaries divides what engines hold of each summary of a generation equally among the owners whose queries read it.
func addSummaries(costs *admin.Costs, state *rules.State, g *rules.Installed, reports rules.Reports) {
	held := make([]admin.Figures, len(g.Plan.Summaries))
	for id := range reports {
		report := reports.Generation(id, g.Plan)
		if report == nil {
			continue
		}
		for _, s := range report.Summaries {
			if s.Key.Summary >= 0 && s.Key.Summary < len(held) {
				held[s.Key.Summary].Memory += s.Bytes
				held[s.Key.Summary].Disk += s.Disk
			}
		}
	}
	for i, owners := range summaryOwners(state, g) {
		for n, owner := range owners {
			// The parts are whole bytes, and add up.
			part := func(bytes int64) int64 { return (bytes + int64(n)) / int64(len(owners)) }
			costs.Add(owner, admin.Cost{Figures: admin.Figures{Memory: part(held[i].Memory), Disk: part(held[i].Disk)}})
		}
	}
}

// summaryOwners returns the sorted owners of each summary of a generation. One that no query reads has the empty name.
func summaryOwners(state *rules.State, g *rules.Installed) [][]string {
	withCopies := make([][]string, len(g.Queries))
	for i, owner := range state.OwnersOf(g.Intent) {
		first := i
		if g.Queries[i].CopyOf > 0 {
			first = g.Queries[i].CopyOf - 1
		}
		withCopies[first] = append(withCopies[first], owner)
	}
	all := make([][]string, len(g.Plan.Summaries))
	for i, readers := range g.Readers {
		for _, query := range readers {
			all[i] = append(all[i], withCopies[query]...)
		}
	}
	for i := range all {
		slices.Sort(all[i])
		all[i] = slices.Compact(all[i])
		if len(all[i]) == 0 {
			all[i] = []string{""}
		}
	}
	return all
}

var (
	ownerSeries = prometheus.NewDesc("terrace_owner_series", "Active series, by the value of their team label. The rest have no owner.", []string{"owner"}, nil)
	ownerMemory = prometheus.NewDesc("terrace_owner_summary_memory_bytes", "An owner's part of the memory that summaries hold on all engines.", []string{"owner"}, nil)
	ownerDisk   = prometheus.NewDesc("terrace_owner_summary_disk_bytes", "An owner's part of the disk that summaries take on all engines.", []string{"owner"}, nil)
)

// costMetrics is a prometheus.Collector. Only the leader gives any, so that a sum over the controllers counts each once.
type costMetrics struct{ *controller }

func (costMetrics) Describe(out chan<- *prometheus.Desc) {
	out <- ownerSeries
	out <- ownerMemory
	out <- ownerDisk
}

func (c costMetrics) Collect(out chan<- prometheus.Metric) {
	if _, leads := c.leading(); !leads {
		return
	}
	costs, _ := c.costs(context.Background(), wire.Empty{}) // It says in Missing what has failed.
	for owner, cost := range costs.Owners {
		if costs.TeamLabel != "" {
			out <- prometheus.MustNewConstMetric(ownerSeries, prometheus.GaugeValue, float64(cost.Series), owner)
		}
		out <- prometheus.MustNewConstMetric(ownerMemory, prometheus.GaugeValue, float64(cost.Memory), owner)
		out <- prometheus.MustNewConstMetric(ownerDisk, prometheus.GaugeValue, float64(cost.Disk), owner)
	}
}
