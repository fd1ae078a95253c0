//go:build linux

package history

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// A rival sends another value for a sample that was acknowledged. It must never get a 2xx. That the first value
// stays, in the raw store and in every summary, is judged with all the others.
const (
	// contested is a series that every scrape has and that panels read. It is never negative.
	contested = "node_load1"
	// settledAfter is the age from which a conflict is promised to be found, even between two agents.
	settledAfter = 65 * time.Second
	rivalPause   = 5 * time.Second
)

// rival contradicts a host at the agents that it writes to, until ctx ends. Half of its samples are from the last three minutes.
func (h *host) rival(ctx context.Context) {
	for random := rand.New(rand.NewPCG(h.w.model.Seed, uint64(h.number))); await.Sleep(ctx, rivalPause); {
		first, last := h.settled()
		if random.IntN(2) == 0 {
			first = max(first, last-8)
		}
		if agents := h.route.Load().agents; first <= last {
			_ = h.contradict(ctx, agents[random.IntN(len(agents))], first+random.Int64N(last-first+1)) // Faults may leave it undecided.
		}
	}
}

// settled returns the scrapes that a rival may contradict.
func (h *host) settled() (first, last int64) {
	record := h.writer.Record().Hosts[0]
	return record.First, min(record.AckedBefore(math.MaxInt64), h.w.model.Clock(h.number).Scrape(time.Now().Add(-settledAfter).UnixMilli()))
}

// contradict returns an error if the agent did not decide.
func (h *host) contradict(ctx context.Context, agent *node, scrape int64) error {
	model := h.w.model.Host(h.number)
	if model.Missed(scrape) {
		return nil
	}
	all := model.Series(scrape, scrape)
	series := all[slices.IndexFunc(all, func(s fleet.Series) bool { return s.Labels.Get("__name__") == contested })].Labels
	body := rawclient.Encode([]rawclient.Series{{Labels: series, Samples: []rawclient.Sample{{T: model.Time(scrape), F: -1}}}})
	status, text, err := post(ctx, agent, http.Header{"Content-Type": {"application/x-protobuf"}, "Content-Encoding": {"snappy"}}, body)
	switch {
	case err != nil:
		return err
	case status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests:
		return errors.New(text)
	case status == http.StatusBadRequest && strings.Contains(text, contested) && strings.Contains(text, "a different value is already stored"):
		h.contradicted.Add(1)
	default:
		h.w.t.Errorf("%s: %s answered %d to a second value for %s at %d: %s", time.Now().Format(time.TimeOnly), agent.id, status, series, model.Time(scrape), text)
	}
	return nil
}

// contradictedElsewhere has a second agent take a host's backlog. The first, which has yet to hear of that, then gets other values for it.
func contradictedElsewhere(w *world) harm {
	first := w.one("agent")
	host := w.enlist(first, time.Now().Add(-30*time.Minute))
	w.settle()
	second := w.another(first)
	return harm{begin: func() { host.sendTo(second) }, during: func() {
		_, known := host.settled()
		host.load(time.Now())
		_, last := host.settled()
		require.Greater(w.t, last, known)
		for range 5 {
			scrape := last - w.random.Int64N(last-known)
			w.await("a second value is refused", func() error { return host.contradict(w.t.Context(), first, scrape) })
		}
		host.goLive()
	}}
}
