package ruler

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

const routedConfig = `
alerting:
  alertmanagers:
    - static_configs: [{targets: [pages]}]
      alert_relabel_configs: [{source_labels: [severity], regex: critical, action: keep}]
    - static_configs: [{targets: [tickets]}]
      alert_relabel_configs: [{source_labels: [severity], regex: warning, action: keep}]
`

// routes are an engine's links to two Alertmanagers. The world's stands for both.
type routes struct {
	to  *engine
	cut map[string]*atomic.Bool
	// hangs has a request over a link that is cut wait for its timeout.
	hangs *atomic.Bool
	// ahead is the error of the time that the Alertmanagers' replies state, in nanoseconds.
	ahead *atomic.Int64
	// loses, if it is set, picks more requests that fail.
	loses *atomic.Pointer[func(*http.Request) bool]
}

func (r routes) RoundTrip(request *http.Request) (*http.Response, error) {
	if r.cut[request.URL.Hostname()].Load() {
		if r.hangs.Load() {
			<-request.Context().Done()
		}
		return nil, errDown
	}
	if loses := r.loses.Load(); loses != nil && (*loses)(request) {
		return nil, errDown
	}
	response, err := r.to.RoundTrip(request)
	if err == nil {
		response.Header.Set("Date", time.Now().Add(time.Duration(r.ahead.Load())).UTC().Format(http.TimeFormat))
	}
	return response, err
}

// startRouted starts an engine with the real notifier, and two Alertmanagers that get different alerts.
func (w *world) startRouted(id string) routes { return w.startWithAlerting(id, routedConfig) }

func (w *world) startWithAlerting(id, config string) routes {
	file := filepath.Join(w.t.TempDir(), "alerting.yaml")
	require.NoError(w.t, os.WriteFile(file, []byte(config), 0o600))
	links := routes{
		cut:   map[string]*atomic.Bool{"pages": {}, "tickets": {}},
		hangs: new(atomic.Bool), ahead: new(atomic.Int64), loses: new(atomic.Pointer[func(*http.Request) bool]),
	}
	var stop func()
	w.notifierOf = func(e *engine) Notifier {
		links.to = e
		real, _, stops, err := Config{AlertingConfig: file}.startNotifier(context.Background(), prometheus.NewRegistry(), discard, &http.Client{Transport: links})
		require.NoError(w.t, err)
		stop = stops
		return real
	}
	w.start(id)
	w.t.Cleanup(stop)
	return links
}

func criticalGroups() (groups []plan.RuleGroup, pages []string) {
	for i := range 6 {
		groups = append(groups, groupOf(fmt.Sprint("g", i), fmt.Sprintf(`{alert: Broken%d, expr: broken == 0, labels: {severity: critical}}`, i)))
		pages = append(pages, fmt.Sprintf("Broken%d 0", i))
	}
	return groups, pages
}

func TestAnEngineThatLosesARoutedAlertmanagerLeavesItsGroups(t *testing.T) {
	t.Parallel()
	for _, lost := range [][]string{{"pages"}, {"pages", "tickets"}} {
		inWorld(t, 0, func(w *world) {
			w.startRouted("0")
			links := w.startRouted("1")
			groups, pages := criticalGroups()
			w.scrape(1, "broken", oneFor(time.Minute, 0))
			w.install(time.Minute, groups...)
			for _, name := range lost {
				links.cut[name].Store(true)
			}
			time.Sleep(time.Minute)
			w.requirePages(pages...)
		})
	}
}

func TestAnEngineThatLosesAnAlertmanagerLeavesItsGroupsThoughTheOtherIsFlaky(t *testing.T) {
	t.Parallel()
	inWorld(t, 0, func(w *world) {
		all := []routes{w.startRouted("0"), w.startRouted("1")}
		for _, links := range all {
			var requests atomic.Int64
			links.loses.Store(new(func(r *http.Request) bool { return r.URL.Hostname() == "tickets" && requests.Add(1)%3 == 0 }))
		}
		groups, pages := criticalGroups()
		w.scrape(1, "broken", oneFor(time.Minute, 0))
		w.install(time.Minute, groups...)
		all[1].cut["pages"].Store(true)
		time.Sleep(time.Minute)
		w.requirePages(pages...)
	})
}

func TestAnEngineWhoseLinkPassesOnlySmallRequestsLeavesItsGroupsUntilItHeals(t *testing.T) {
	t.Parallel()
	inWorld(t, 0, func(w *world) {
		w.startRouted("0")
		links := w.startRouted("1")
		groups, pages := criticalGroups()
		w.scrape(1, "broken", oneFor(time.Minute, 0))
		w.install(time.Minute, groups...)
		links.loses.Store(new(func(r *http.Request) bool { return r.ContentLength > 100 }))
		time.Sleep(time.Minute)
		w.requirePages(pages...)
		for range 300 {
			time.Sleep(time.Second)
			require.Len(t, w.engines["0"].currentView().candidates, 1)
		}
		links.loses.Store(nil)
		time.Sleep(muteAfter)
		require.Len(t, w.engines["0"].currentView().candidates, 2)
	})
}

// awaitOnlyCandidate requires that engine 1 leaves its groups to engine 0, and does not come back for them.
func (w *world) awaitOnlyCandidate() {
	time.Sleep(2 * muteAfter)
	for range 60 {
		time.Sleep(time.Second)
		require.Equal(w.t, []string{"0"}, slices.Collect(maps.Keys(w.engines["1"].currentView().candidates)))
	}
}

func TestAnEngineThatLosesAnAlertmanagerLeavesItsGroupsToOneThatReachesItAtTimes(t *testing.T) {
	t.Parallel()
	inWorld(t, 0, func(w *world) {
		all := []routes{w.startRouted("0"), w.startRouted("1")}
		all[0].loses.Store(new(func(r *http.Request) bool {
			return r.URL.Hostname() == "pages" && time.Now().UnixNano()/int64(probeEvery)%3 == 0
		}))
		groups, pages := criticalGroups()
		w.scrape(1, "broken", oneFor(time.Minute, 0))
		w.install(time.Minute, groups...)
		all[1].cut["pages"].Store(true)
		w.awaitOnlyCandidate()
		time.Sleep(time.Minute)
		w.requirePages(pages...)
	})
}

func TestALimitOnAllEnginesRequestsHidesNoLostAlertmanager(t *testing.T) {
	t.Parallel()
	for _, limit := range []int64{1 << 10, 8 << 10} {
		inWorld(t, 0, func(w *world) {
			all := []routes{w.startRouted("0"), w.startRouted("1")}
			for _, links := range all {
				links.loses.Store(new(func(r *http.Request) bool { return r.ContentLength > limit }))
			}
			groups, _ := criticalGroups()
			w.scrape(100, "broken", oneFor(time.Minute, 0))
			w.install(2*time.Minute, groups...)
			require.Len(t, w.engines["0"].currentView().candidates, 2)
			all[1].cut["pages"].Store(true)
			w.awaitOnlyCandidate()
		})
	}
}

func TestNoGroupMovesIfAllEnginesLoseOneAlertmanager(t *testing.T) {
	t.Parallel()
	inWorld(t, 0, func(w *world) {
		all := []routes{w.startRouted("0")}
		time.Sleep(2 * time.Second)
		all = append(all, w.startRouted("1"))
		groups, _ := criticalGroups()
		w.install(time.Minute, groups...)
		for _, isCut := range []bool{true, false} {
			for _, links := range all {
				links.cut["tickets"].Store(isCut)
			}
			for range 100 {
				time.Sleep(step)
				require.Len(t, w.engines["0"].currentView().candidates, 2)
			}
		}
	})
}

func TestACutOffEngineFindsItsVoucherAtRoutedAlertmanagers(t *testing.T) {
	t.Parallel()
	inWorld(t, 0, func(w *world) {
		w.startRouted("0")
		w.startRouted("1")
		groups, _ := criticalGroups()
		w.install(time.Minute, groups...)
		w.engines["1"].alone.Store(true)
		time.Sleep(3 * time.Minute)
		w.requirePages()
	})
}

func (e *engine) SendErrand(errand Errand) {
	body := fmt.Appendf(nil, `[{"annotations": {"errand": %q}}]`, errand.notice().Annotations.Get("errand"))
	request := httptest.NewRequestWithContext(e.w.t.Context(), http.MethodPost, "http://alertmanager/api/v2/alerts", bytes.NewReader(body))
	response, err := e.ledger.vouchers.post(e.w.t.Context(), &http.Client{Transport: e}, request)
	if err == nil {
		_ = response.Body.Close()
	}
}
