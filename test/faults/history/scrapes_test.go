//go:build linux

package history

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// exporter gives each scrape its number, and notes when.
type exporter struct {
	mu     sync.Mutex
	served []time.Time
}

func (e *exporter) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	e.mu.Lock()
	defer e.mu.Unlock()
	w.Header().Set("Content-Type", "text/plain; version=0.0.4")
	_, _ = fmt.Fprintln(w, "scrape_number", len(e.served)) // A scrape that fails is missed by the check.
	e.served = append(e.served, time.Now())
}

func (e *exporter) times() []time.Time {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Clone(e.served)
}

// scrapesThroughOutage stops and then kills an agent that scrapes, while the raw store is down.
// The store must get every scrape in the end, except those that were under way when the agent ended.
func scrapesThroughOutage(w *world) harm {
	const underWay = 1500 * time.Millisecond
	target, agent := new(exporter), w.Make("agent", trial.East)
	server := httptest.NewServer(target)
	w.T.Cleanup(server.Close)
	agent.Flags = []string{"--scrape-config", cluster.File(w.T, "scrape.yml", fmt.Sprintf(
		"scrape_configs: [{job_name: %s, scrape_interval: 1s, static_configs: [{targets: [%q]}]}]", agent.ID, server.Listener.Addr()))}
	w.AllowScrapes()
	w.Boot(agent)

	var ends []time.Time
	stored := func(url string, until time.Time) error {
		series, err := w.lastHour(url, fmt.Sprintf("scrape_number{job=%q}", agent.ID))
		if err != nil || len(series) != 1 {
			return fmt.Errorf("%d series: %w", len(series), err)
		}
		for number, at := range target.times() {
			cutShort := slices.ContainsFunc(ends, func(end time.Time) bool { return end.Sub(at).Abs() < underWay })
			if at.Before(until) && !cutShort && !slices.ContainsFunc(series[0].Values, func(p check.Point) bool { return p.V == float64(number) }) {
				return fmt.Errorf("scrape %d, of %s, is missing", number, at.Format(time.TimeOnly))
			}
		}
		return nil
	}
	scrapeOn := func() {
		enough := len(target.times()) + 6
		w.Await(agent.ID+" scrapes", func() error {
			if n := len(target.times()); n < enough {
				return fmt.Errorf("%d scrapes so far", n)
			}
			return nil
		})
	}
	w.Await("scrapes are stored", func() error { return stored(w.Engines()[0], time.Now().Add(-underWay)) })

	h := storeKilled(w)
	restartStore := h.mend
	h.noRaw, h.down = true, rig.Nodes{agent}
	h.during = func() {
		for _, end := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
			scrapeOn()
			ends = append(ends, time.Now())
			w.Must(agent.Restart(w.T.Context(), end, nil))
		}
		scrapeOn()
	}
	h.mend = func() {
		restartStore()
		back := time.Now()
		w.Must(cluster.AwaitUntil(back.Add(mendWithin), "the scrapes of the outage are stored", func() error { return stored(w.RawQuery, back) }))
		w.Must(cluster.AwaitUntil(back.Add(mendWithin), "an engine has the scrapes of the outage", func() error { return stored(w.Engines()[0], back) }))
	}
	return h
}

// fromRaw returns the last hour of the series that a selector matches.
func (w *world) fromRaw(selector string) ([]check.Series, error) {
	return w.lastHour(w.Engines()[0], selector)
}

// lastHour is fromRaw for any engine, or for the store's own query API.
func (w *world) lastHour(url, selector string) ([]check.Series, error) {
	r := load.Instant(selector+"[1h]", time.Now())
	r.Source = "store"
	answer, err := w.Ask(url, r)
	if err != nil {
		return nil, err
	}
	return answer.Data.Result, nil
}
