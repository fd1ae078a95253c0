package pull

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

// metrics show when a node's pulls ended, and what they waited for.
type metrics struct {
	pulls, took, waited, moves  *prometheus.CounterVec
	lastEnded                   *prometheus.GaugeVec
	paced, rootless, askedAgain prometheus.Counter
}

func newMetrics() metrics {
	opts := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "terrace_pull_" + name, Help: help}
	}
	byPriority := []string{"priority"}
	return metrics{
		pulls:      prometheus.NewCounterVec(opts("batches_total", "Pulls from all shards that have ended."), byPriority),
		took:       prometheus.NewCounterVec(opts("seconds_total", "Time that those pulls took."), byPriority),
		lastEnded:  prometheus.NewGaugeVec(prometheus.GaugeOpts(opts("last_end_timestamp_seconds", "When the last of those pulls ended.")), byPriority),
		waited:     prometheus.NewCounterVec(opts("wait_seconds_total", "Time that finished replies waited for this node's memory, or its link."), []string{"for"}),
		moves:      prometheus.NewCounterVec(opts("shard_moves_total", "Rounds that gave a shard to another aggregator."), []string{"cause"}),
		paced:      prometheus.NewCounter(opts("link_seconds_total", "Time on the link that was given to replies of history.")),
		askedAgain: prometheus.NewCounter(opts("asked_again_total", "Times that a merge of history kept its sum, and asked one shard or merger again.")),
		rootless:   prometheus.NewCounter(opts("rootless_total", "Merges of history that came from each region, since no root could make them.")),
	}
}

func (m metrics) notePull(priority schedule.Priority, began time.Time) {
	m.pulls.WithLabelValues(priority.String()).Inc()
	m.took.WithLabelValues(priority.String()).Add(time.Since(began).Seconds())
	m.lastEnded.WithLabelValues(priority.String()).SetToCurrentTime()
}

// Metrics returns those of the router, and of the puller that uses it.
func (r *Router) Metrics() []prometheus.Collector {
	m := r.metrics
	return []prometheus.Collector{m.pulls, m.took, m.lastEnded, m.waited, m.moves, m.paced, m.rootless, m.askedAgain}
}
