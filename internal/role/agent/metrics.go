package agent

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pellucid-freight/terrace/internal/role/agent/disk"
)

type metrics struct {
	stored, refused, uncopied prometheus.Counter
	refilled, resent          prometheus.Counter
	failedWrites, wipes       prometheus.Counter
	commitSeconds             prometheus.Histogram
}

func newMetrics(a *Agent) metrics {
	const prefix = "terrace_agent_"
	if a.opts.Metrics != nil {
		a.opts.Metrics.MustRegister(a.scheduler)
	}
	with := promauto.With(a.opts.Metrics)
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	gauge := func(name, help string, read func() int64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 { return float64(read()) })
	}
	gauge("summary_reserved_bytes", "Summary memory reserved by the prepared generations.", a.plans.reserved)
	sources := func(test func(*holding) bool) func() int64 {
		return func() int64 {
			a.mu.Lock()
			defer a.mu.Unlock()
			return a.holdings.count(test)
		}
	}
	gauge("sources_refilling", "Sources with history that was asked for, and is still being copied from the raw store.",
		sources(func(h *holding) bool { return len(h.wanted) > 0 }))
	gauge("sources_mending", "Sources with samples that the raw store may have lost, and that are still being checked or sent again.",
		sources(func(h *holding) bool { return !h.isConsistent() }))
	storeBytes := func() (memory, onDisk int64) {
		_ = a.local.use(func(store disk.Samples) error { // a store that is being replaced has none
			memory, onDisk = store.Bytes()
			return nil
		})
		return memory, onDisk
	}
	gauge("sample_store_memory_bytes", "Memory held by the agent's own samples.", func() int64 { memory, _ := storeBytes(); return memory })
	gauge("sample_store_disk_bytes", "Disk taken by the agent's own samples.", func() int64 { _, onDisk := storeBytes(); return onDisk })
	return metrics{
		stored:       counter("samples_stored_total", "Written samples that the raw store took."),
		refused:      counter("samples_refused_total", "Samples that the raw store refused."),
		uncopied:     counter("samples_uncopied_total", "Samples that the raw store has, and for which the agent had no room."),
		refilled:     counter("samples_refilled_total", "Samples copied from the raw store."),
		failedWrites: counter("writes_failed_total", "Writes that were not acknowledged, and should be sent again."),
		wipes:        counter("sample_store_wipes_total", "Times that the sample store was found damaged and deleted."),
		resent:       counter("samples_resent_total", "Samples sent again to a raw store that may have lost them."),
		commitSeconds: with.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "commit_duration_seconds", Help: "Time from a decoded write to its acknowledgement.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 8),
		}),
	}
}
