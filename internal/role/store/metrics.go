package store

import (
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// metrics is the node's prometheus.Collector.
type metrics struct {
	node          *Node
	calls         *prometheus.CounterVec
	callSeconds   *prometheus.HistogramVec
	takes         *prometheus.CounterVec
	replaySeconds prometheus.Histogram
	declined      prometheus.Counter
	gauges        []prometheus.Collector
}

func perLog(name, help string, more ...string) *prometheus.Desc {
	return prometheus.NewDesc(name, help, append([]string{"log"}, more...), nil)
}

// Only a log's owner exports these metrics.
var (
	epochDesc      = perLog("terrace_store_log_epoch", "The epoch in which this node owns the log.")
	gapsDesc       = perLog("terrace_store_gaps", "Gaps that no admin has cleared.")
	sourcesDesc    = perLog("terrace_store_sources", "Sources in the log.")
	seriesDesc     = perLog("terrace_store_series", "Series with a sample that is not yet in a block.")
	memoryDesc     = perLog("terrace_store_log_memory_bytes", "Memory of the log's newest samples, series and sources.")
	blocksDesc     = perLog("terrace_store_blocks", "Blocks of the log.")
	blockBytesDesc = perLog("terrace_store_block_bytes", "Size of the log's blocks.")
	samplesDesc    = perLog("terrace_store_samples_total", "Samples that were appended, repeated or refused in this epoch.", "outcome")
)

func newMetrics(n *Node) *metrics {
	m := &metrics{
		node: n,
		calls: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "terrace_store_calls_total", Help: "Calls, by method and by the code of their error, or ok.",
		}, []string{"method", "code"}),
		callSeconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "terrace_store_call_duration_seconds", Help: "Time to answer a call.",
			Buckets: []float64{.001, .003, .01, .03, .1, .2, .3, 1, 3, 10, 30},
		}, []string{"method"}),
		takes: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "terrace_store_logs_taken_total", Help: "Logs that this node took, by whether their last owner released them or was deposed.",
		}, []string{"how"}),
		replaySeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "terrace_store_replay_duration_seconds", Help: "Time from claiming a log to serving it.",
			Buckets: []float64{.1, .3, 1, 3, 10, 30},
		}),
		declined: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "terrace_store_takeovers_declined_total", Help: "Times that a log's owner was silent, and this node could not take it, as for lack of room.",
		}),
		gauges: []prometheus.Collector{
			node.Gauge("terrace_store_memory_budget_bytes", "Memory that all logs of this node may take.", func() float64 { return float64(n.budget) }),
			node.Gauge("terrace_store_active_series", "Series of this node's logs with a sample in the last hour.", func() float64 { return float64(n.resources.Series()) }),
			node.Gauge("terrace_store_series_limit", "Active series past which this node refuses new ones.", func() float64 { return float64(n.resources.MaxSeries()) }),
		},
	}
	folder, isFolder := n.env.Bucket.(*bucket.Folder)
	if isFolder {
		m.gauges = append(m.gauges, node.Gauge("terrace_raw_disk_room_bytes", "Free space on the disk of the store's folder.", folder.Room))
	}
	// A counter that appears with its first event hides that event from rate.
	m.takes.WithLabelValues("released")
	m.takes.WithLabelValues("deposed")
	return m
}

func (m *metrics) observeCall(method string, took time.Duration, err error) {
	method = strings.TrimPrefix(method, "raw/")
	code := "ok"
	if err != nil {
		code = string(wire.ErrorOf(err).Code)
	}
	m.calls.WithLabelValues(method, code).Inc()
	m.callSeconds.WithLabelValues(method).Observe(took.Seconds())
}

// Describe implements prometheus.Collector. It describes nothing, since the metrics of logs come and go.
func (*metrics) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(out chan<- prometheus.Metric) {
	for _, c := range append([]prometheus.Collector{m.calls, m.callSeconds, m.takes, m.replaySeconds, m.declined}, m.gauges...) {
		c.Collect(out)
	}
	k, err := m.node.currentManager()
	if err != nil {
		return
	}
	for log, owned := range k.serving() {
		name := strconv.Itoa(log)
		if log == objectlog.Catalog {
			name = "catalog"
		}
		gauge := func(desc *prometheus.Desc, value int64) {
			out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(value), name)
		}
		gauge(epochDesc, int64(owned.objects.Epoch()))
		gauge(gapsDesc, int64(len(owned.objects.Applied().Gaps)))
		if owned.samples == nil {
			continue
		}
		stats := owned.stats()
		gauge(sourcesDesc, int64(stats.Sources))
		gauge(seriesDesc, int64(stats.Series))
		gauge(memoryDesc, stats.MemoryBytes)
		gauge(blocksDesc, int64(stats.Blocks))
		gauge(blockBytesDesc, stats.BlockBytes)
		for outcome, count := range map[string]int64{"appended": stats.Appended, "repeated": stats.Repeated, "refused": stats.Refused} {
			out <- prometheus.MustNewConstMetric(samplesDesc, prometheus.CounterValue, float64(count), name, outcome)
		}
	}
}
