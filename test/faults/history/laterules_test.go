//go:build linux

package history

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

const (
	// heldFor is longer than the rules' window, so that some evaluation sees no sample, and shorter than an alert's patience.
	heldFor = ruleWindow + ruleInterval + ruleDelay
	// alertsMendedWithin is the patience, the 2 minutes more that the manual gives for ALERTS, and a minute to spare.
	alertsMendedWithin = 5 * time.Minute

	// spikeRule continues ruleFile with an alert that only late samples begin.
	spikeRule = `      - alert: Spiked
        expr: max by (host) (max_over_time(watched{host=%[1]q}[15s])) > 0
`
)

// lateRuleFaults strike just as a backlog has made the recorded points of a host wrong.
func lateRuleFaults() []fault {
	return []fault{
		{name: "kill the engine of a rule that must be mended", prepare: func(w *world) harm {
			return lateRules(w, func(host *watchedHost) harm { return killed(w, w.engineOfGroup(host.name)) })
		}},
		{name: "kill the store of a rule that must be mended", prepare: func(w *world) harm {
			return lateRules(w, func(*watchedHost) harm { return outage(w, storeKilled(w)) })
		}},
		{name: "restore the store of a rule that must be mended", needsEveryAgent: true, prepare: func(w *world) harm {
			return lateRules(w, func(*watchedHost) harm {
				host := w.liveHost()
				return rolledBackStore(w, host, backupRestored(w, host), harm{})
			})
		}},
	}
}

// lateRules holds a host's samples back, with an incident among them, and begins a harm once they are acknowledged.
// The recorded points and ALERTS must then become what Prometheus makes of all the samples.
func lateRules(w *world, prepare func(*watchedHost) harm) harm {
	host := watchByRules(w, ruleFile+spikeRule)
	h := prepare(host)
	host.holdIncident()
	time.Sleep(heldFor)
	require.Error(w.T, host.comparePoints(w.RawQuery, "", time.Now().Add(-ruleInterval-ruleDelay)), "there is nothing to mend")
	h.begin = inOrder(host.release, h.begin)
	h.after = func() {
		mended := time.Now()
		host.awaitSent(mended)
		host.awaitMendedPoints(mended)
		w.Must(cluster.AwaitUntil(mended.Add(alertsMendedWithin), "ALERTS is mended", func() error { return host.compareAlerts(mended) }))
		w.T.Logf("%s ALERTS is mended, %v after the fault", time.Now().Format(time.TimeOnly), time.Since(mended).Round(time.Second))
		host.stop()
		w.removeRules()
	}
	return h
}

// holdIncident has the host send nothing more. A spike begins and ends meanwhile.
func (host *watchedHost) holdIncident() {
	host.held.Store(true)
	host.mu.Lock()
	defer host.mu.Unlock()
	host.spikeFrom, host.spikeTo = time.Now().Add(ruleInterval), time.Now().Add(3*ruleInterval)
}

func (host *watchedHost) release() {
	host.held.Store(false)
	host.awaitSent(time.Now().Add(-senderDelay))
}

func (host *watchedHost) awaitSent(until time.Time) {
	host.w.Await("the watched host's samples are acknowledged", func() error {
		if last := host.lastSampled(); last.Before(until) {
			return fmt.Errorf("the last is of %s", last.Format(time.TimeOnly))
		}
		return nil
	})
}

// evaluations returns the times of the rules, from their first point up to some time.
func (host *watchedHost) evaluations(until time.Time) (times []time.Time) {
	for at := host.firstPoint; !at.After(until); at = at.Add(ruleInterval) {
		times = append(times, at)
	}
	return times
}

// awaitMendedPoints waits until every way of reading shows the right point for each evaluation up to a time.
func (host *watchedHost) awaitMendedPoints(until time.Time) {
	w := host.w
	w.Await("the recorded points are mended", func() error {
		err := host.comparePoints(w.RawQuery, "", until)
		for _, engine := range w.Engines() {
			if err == nil {
				err = errors.Join(host.comparePoints(engine, "", until), host.comparePoints(engine, "store", until))
			}
		}
		return err
	})
	w.T.Logf("%s %d recorded points are right", time.Now().Format(time.TimeOnly), len(host.evaluations(until)))
}

// comparePoints fails unless a node shows the count of all the host's samples at each evaluation up to a time, and no other point.
func (host *watchedHost) comparePoints(url, source string, until time.Time) error {
	var want []check.Point
	for _, at := range host.evaluations(until) {
		want = append(want, check.Point{T: at.UnixMilli(), V: float64(len(host.window(at, ruleWindow)))})
	}
	all, err := host.since(url, source, host.recorded(), until)
	if err != nil {
		return err
	}
	if len(all) != 1 || !slices.Equal(want, all[0].Values) {
		return fmt.Errorf("%s has %v with source=%s, and not %v", url, all, source, want)
	}
	return nil
}

// compareAlerts fails unless ALERTS has just the points that Prometheus would give it up to a time.
func (host *watchedHost) compareAlerts(until time.Time) error {
	want := map[string][]int64{}
	for i, at := range host.evaluations(until) {
		state := "Watched firing"
		if i == 0 {
			state = "Watched pending"
		}
		want[state] = append(want[state], at.UnixMilli())
		if slices.ContainsFunc(host.window(at, ruleInterval), func(write watchedWrite) bool { return write.value > 0 }) {
			want["Spiked firing"] = append(want["Spiked firing"], at.UnixMilli())
		}
	}
	require.NotEmpty(host.w.T, want["Spiked firing"])

	all, err := host.since(host.w.RawQuery, "", fmt.Sprintf("ALERTS{host=%q}", host.name), until)
	if err != nil {
		return err
	}
	got := map[string][]int64{}
	for _, s := range all {
		state := s.Metric["alertname"] + " " + s.Metric["alertstate"]
		for _, point := range s.Values {
			got[state] = append(got[state], point.T)
		}
	}
	if !maps.EqualFunc(want, got, slices.Equal) {
		return fmt.Errorf("it has %v, and not %v", got, want)
	}
	return nil
}

// since returns the samples of a selector from the rules' first point up to a time.
func (host *watchedHost) since(url, source, selector string, until time.Time) ([]check.Series, error) {
	r := load.Instant(fmt.Sprintf("%s[%dms]", selector, until.UnixMilli()-host.firstPoint.UnixMilli()+1), until)
	r.Source = source
	answer, err := host.w.Ask(url, r)
	if err != nil {
		return nil, err
	}
	return answer.Data.Result, nil
}
