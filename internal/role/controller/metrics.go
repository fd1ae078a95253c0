package controller

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

type metrics struct {
	commits, turnedAway prometheus.Counter
	plans               *prometheus.CounterVec
}

func (c *controller) registerMetrics() {
	const prefix = "terrace_controller_"
	factory := promauto.With(c.node.Metrics)
	c.metrics = metrics{
		commits:    factory.NewCounter(prometheus.CounterOpts{Name: prefix + "commits_total", Help: "Changes that this replica committed."}),
		turnedAway: factory.NewCounter(prometheus.CounterOpts{Name: prefix + "agent_calls_turned_away_total", Help: "Calls of agents past this replica's rate."}),
		plans: factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + "plans_total", Help: "Plans that this replica tried to stage, by outcome."},
			[]string{"outcome"}),
	}
	gauge := func(name, help string, value func(*rules.State) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() (v float64) {
			_ = c.replica.peek(func(s *rules.State) { v = value(s) }) // a replica that has not joined reports 0
			return v
		})
	}
	count := func(conditions ...bool) (n float64) {
		for _, holds := range conditions {
			if holds {
				n++
			}
		}
		return n
	}
	gauge("leader", "Whether this replica leads.", func(*rules.State) float64 { return count(c.leads()) })
	gauge("serving", "Whether this replica can vouch for its catalog.", func(*rules.State) float64 { return count(c.replica.doubt == nil) })
	gauge("active_generation", "The active generation, or 0.", func(s *rules.State) float64 { return float64(s.Basis().Active) })
	gauge("staged_generation", "The staged generation, or 0.", func(s *rules.State) float64 { return float64(s.Basis().Staged) })
	gauge("nodes_down", "Aggregators and engines that are not heard from.", func(s *rules.State) (down float64) {
		for _, n := range s.Catalog().Nodes {
			down += count(n.Down)
		}
		return down
	})
}
