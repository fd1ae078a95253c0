package engine

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/execution/query/raw"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// RawNodes implements query.Pushdown.
func (e *Engine) RawNodes(ctx context.Context, selectors [][]*labels.Matcher) (raw.Fleet, error) {
	layout, err := e.raw.Layout(ctx)
	if err != nil {
		return raw.Fleet{}, err
	}
	options := e.collector.ReadOptions()
	nodes := &pull.RawNodes{Store: e.raw, Room: e.room, Logs: layout.LogsOf(selectors), Shown: options.Shown, Observe: options.Observe}
	fleet := raw.Fleet{RawNodes: nodes, SourceLabels: layout.SourceLabels, Notice: e.pastRetention, Agents: e.collector.CountAgents(), TakeAgentTime: e.collector.TakeAgentTime}
	fleet.OpenGaps = func(context.Context) (gaps []query.Gap, _ error) {
		for _, gap := range nodes.Gaps() {
			gaps = append(gaps, query.Gap{Gap: gap})
		}
		return gaps, nil
	}
	return fleet, nil
}

// Fleet returns the way to the agents for one query, which must have arrived before the call.
func (e *Engine) Fleet(ctx context.Context) (raw.Fleet, error) { return e.collector.Fleet(ctx) }
