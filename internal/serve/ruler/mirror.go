package ruler

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/notifier"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// An alert's state is in the store. If an engine dies while that is down, no other can read what it was sending.
// So engines tell each other what they send, and keep Alertmanager from resolving it until the store is back.

const (
	// abandonedAfter is how long a firing alert may go without being repeated before another engine repeats it.
	abandonedAfter = 2 * resendEvery
	alertsPerCall  = 256
)

var mirrorMethod = wire.Method[[]sentAlert, wire.Empty]{Name: "engine/ruler-sent"}

type sentAlert struct {
	Labels, Annotations map[string]string
	GeneratorURL        string
	// These are in Unix nanoseconds.
	Sent, Starts, Ends int64
}

// mirror has the last that any engine has sent of each alert.
type mirror struct {
	mu       sync.Mutex
	byLabels map[uint64]sentAlert
	// untold are those that this engine has sent since the last tick.
	untold []sentAlert
}

// add ignores new alerts past the notifier's own limit. The caller holds the lock.
func (m *mirror) add(alert sentAlert) {
	key := labels.FromMap(alert.Labels).Hash()
	old, known := m.byLabels[key]
	if alert.Sent >= old.Sent && (known || len(m.byLabels) < queueCapacity) {
		m.byLabels[key] = alert
	}
}

// sender notifies Alertmanager, and notes what it sends in the mirror.
type sender struct{ *Ruler }

func (s sender) Send(alerts ...*notifier.Alert) {
	s.mirror.mu.Lock()
	defer s.mirror.mu.Unlock()
	for _, alert := range alerts {
		if slices.Contains([]string{storeDownAlert, dataMissingAlert, rulesFailingAlert}, alert.Name()) {
			continue // These need no store.
		}
		sent := sentAlert{
			Labels: alert.Labels.Map(), Annotations: alert.Annotations.Map(), GeneratorURL: alert.GeneratorURL,
			Sent: s.env.Now().UnixNano(), Starts: alert.StartsAt.UnixNano(), Ends: alert.EndsAt.UnixNano(),
		}
		s.mirror.add(sent)
		s.mirror.untold = append(s.mirror.untold, sent)
	}
	s.notifier.Send(alerts...)
}

// tellSent makes one attempt, since alerts are sent again and again. It also forgets those that ended long ago.
func (r *Ruler) tellSent(ctx context.Context) {
	longAgo := r.env.Now().Add(-validFor).UnixNano()
	r.mirror.mu.Lock()
	maps.DeleteFunc(r.mirror.byLabels, func(_ uint64, alert sentAlert) bool { return alert.Ends < longAgo })
	untold := r.mirror.untold
	r.mirror.untold = nil
	r.mirror.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, goneAfter)
	defer cancel()
	var calls sync.WaitGroup
	for _, peer := range r.env.Peers() {
		for some := range slices.Chunk(untold, alertsPerCall) {
			calls.Go(func() { _, _ = mirrorMethod.Call(ctx, r.env.Transport, peer, some) })
		}
	}
	calls.Wait()
}

func (r *Ruler) hearSent(_ context.Context, alerts []sentAlert) (wire.Empty, error) {
	r.mirror.mu.Lock()
	defer r.mirror.mu.Unlock()
	for _, alert := range alerts {
		r.mirror.add(alert)
	}
	return wire.Empty{}, nil
}

// repeatAbandoned sends again the firing alerts that their own engine no longer does.
func (r *Ruler) repeatAbandoned() {
	now := r.env.Now()
	soon := now.Add(validFor - abandonedAfter)
	var alerts []*notifier.Alert
	r.mirror.mu.Lock()
	for _, sent := range r.mirror.byLabels {
		if sent.Ends > now.UnixNano() && sent.Ends < soon.UnixNano() {
			alerts = append(alerts, &notifier.Alert{
				Labels: labels.FromMap(sent.Labels), Annotations: labels.FromMap(sent.Annotations), GeneratorURL: sent.GeneratorURL,
				StartsAt: time.Unix(0, sent.Starts), EndsAt: now.Add(validFor),
			})
		}
	}
	r.mirror.mu.Unlock()
	if len(alerts) > 0 {
		sender{r}.Send(alerts...)
	}
}
