package export

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

const (
	// probeName is the metric of the samples that the export makes up. Their value is 0, since some receivers drop a staleness marker unseen.
	probeName = "terrace_export_probe"
	// probeLabel tells one run's probes from those of others, whose order they must not have to keep.
	probeLabel = "export_run"
)

// witness has the receiver take a sample that can make no held one out of order or too old, to show that it takes any.
// That is a probe, or else a repeat of a sample that it has taken. It is safe for concurrent use.
type witness struct {
	to  *receiver
	run string

	// gate is held throughout a request, so that probes arrive in order.
	gate await.Gate
	// name is the series of the latest probe, if that was taken. earliest is just after the last probe that was taken.
	name     labels.Labels
	earliest int64
	// refusedAt is the ticket at the first refusal since a probe was last taken, or zero.
	refusedAt ticket
}

func newWitness(to *receiver) *witness {
	return &witness{to: to, run: fmt.Sprintf("%08x", rand.Uint32()), gate: await.NewGate(1)}
}

// ask reports whether the receiver has taken a sample. Some receivers count a repeat twice, so only one that has refused
// probes both before and after it took a sample is sent repeats.
func (w *witness) ask(ctx context.Context, like labels.Labels, t int64) (taken bool, err error) {
	w.gate.MustEnter()
	needsRepeat := w.refusedAt != 0 && w.to.tookSince(w.refusedAt)
	w.gate.Leave()
	taken = w.probe(ctx, like, t)
	if taken || !needsRepeat {
		return taken, ctx.Err()
	}
	return w.to.repeatKnown(ctx)
}

// probe reports whether the receiver has taken a probe of some time, or of a later one at which it has just taken a sample.
// The probe has the labels of a real series, so that limits, routes and rights apply to it as to real samples.
// Those are the labels of a series that was taken, and only if there is none those that the caller gives.
func (w *witness) probe(ctx context.Context, like labels.Labels, t int64) bool {
	w.gate.MustEnter()
	defer w.gate.Leave()
	if known := w.to.knownSamples(); len(known) > 0 {
		like, t = known[0].Labels, max(t, series.Hull(known).To)
	}
	if w.name.IsEmpty() {
		// Cortex answers for a replica that it has not elected without looking at the samples.
		name := labels.NewBuilder(like).Del(replica.Label, replica.ShownLabel)
		w.name = name.Set(model.MetricNameLabel, probeName).Set(probeLabel, w.run).Labels()
	}
	t = max(w.earliest, min(t, time.Now().UnixMilli()))
	if w.to.offerProbe(ctx, series.Series{Labels: w.name, Samples: []series.Sample{{T: t}}}) {
		w.earliest, w.refusedAt = t+1, 0
		return true
	}
	w.name = labels.EmptyLabels()
	if w.refusedAt == 0 {
		w.refusedAt = w.to.now()
	}
	return false
}
