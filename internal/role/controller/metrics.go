package controller

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

type metrics struct {
	commits prometheus.Counter
	plans   *prometheus.CounterVec
}

func (c *controller) registerMetrics() {
	const prefix = "terrace_controller_"
	factory := promauto.With(c.node.Metrics)
	c.metrics = metrics{
		commits: factory.NewCounter(prometheus.CounterOpts{Name: prefix + "commits_total", Help: "Records that this controller appended to the catalog's log."}),
		plans: factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + "plans_total", Help: "Plans that this controller tried to stage, by outcome."},
			[]string{"outcome"}),
	}
	if c.node.Metrics != nil {
		c.node.Metrics.MustRegister(costMetrics{c})
	}
	gauge := func(name, help string, value func(*rules.State) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 { return value(c.catalogCopy.current()) })
	}
	count := func(conditions ...bool) (n float64) {
		for _, holds := range conditions {
			if holds {
				n++
			}
		}
		return n
	}
	gauge("leader", "Whether this controller leads.", func(s *rules.State) float64 { return count(s.Leader() == c.self && c.catalogCopy.checkFresh() == nil) })
	gauge("serving", "Whether this controller has the catalog, and reaches its log.", func(*rules.State) float64 { return count(c.ready() == nil) })
	gauge("active_generation", "The large plan's active generation, or 0.", func(s *rules.State) float64 { return float64(s.Basis(plan.Large).Active) })
	gauge("staged_generation", "The large plan's staged generation, or 0.", func(s *rules.State) float64 { return float64(s.Basis(plan.Large).Staged) })
	gauge("building_generation", "The oldest generation of installed queries that is staged or partial, in any plan, or 0.", buildingGeneration)
	gauge("nodes_down", "Aggregators and engines that are not heard from.", func(s *rules.State) (down float64) {
		for _, n := range s.Catalog().Nodes {
			down += count(n.Down)
		}
		return down
	})
}

func buildingGeneration(s *rules.State) float64 {
	for _, g := range s.Catalog().Generations {
		if g.Building() && g.Track != plan.Auto {
			return float64(g.Number)
		}
	}
	return 0
}
