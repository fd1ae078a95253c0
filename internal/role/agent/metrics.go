package agent

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	stored, refused, refilled prometheus.Counter
	resent                    prometheus.Counter
	failedWrites, inDoubt     prometheus.Counter
	catchUps, wipes, replays  prometheus.Counter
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
	gauge("sources_refilling", "Sources whose history is still being copied from the raw store.", func() int64 {
		if a.isRecovered() {
			return int64(len(a.gaps()))
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		return int64(len(a.holdings.missing()))
	})
	storeBytes := func() (memory, disk int64) {
		if a.isRecovered() {
			_ = a.local.use(func(store Samples) error { // a store that is being replaced has none
				memory, disk = store.Bytes()
				return nil
			})
		}
		return memory, disk
	}
	gauge("sample_store_memory_bytes", "Memory held by the agent's own samples.", func() int64 { memory, _ := storeBytes(); return memory })
	gauge("sample_store_disk_bytes", "Disk taken by the agent's own samples.", func() int64 { _, disk := storeBytes(); return disk })
	return metrics{
		stored:       counter("samples_stored_total", "Written samples that the raw store took."),
		refused:      counter("samples_refused_total", "Samples refused for good, for a conflict or by the raw store."),
		refilled:     counter("samples_refilled_total", "Samples copied from the raw store."),
		failedWrites: counter("writes_failed_total", "Writes that were not acknowledged, and should be sent again."),
		inDoubt:      counter("batches_in_doubt_total", "Batches that the raw store did not decide at the first attempt."),
		catchUps:     counter("catch_ups_total", "Times that the raw store had markers that the disk did not know."),
		wipes:        counter("sample_store_wipes_total", "Times that the sample store was found damaged and deleted."),
		replays:      counter("log_replays_total", "Times that samples were sent again to a raw store that may have lost them."),
		resent:       counter("samples_resent_total", "Samples sent again to a raw store that may have lost them."),
		commitSeconds: with.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "commit_duration_seconds", Help: "Time to take a batch from the queue to its acknowledgement.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 8),
		}),
	}
}
