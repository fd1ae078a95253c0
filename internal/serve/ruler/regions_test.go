package ruler

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/rules"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// firstInUS is the first of a fleet's hosts in the region that can be lost. Only the larger fleet has enough there for an outage.
const firstInUS = 5

func isInUS(host string) bool {
	number, _ := strconv.Atoi(host)
	return number >= firstInUS
}

// loss is the story of a lost region.
type loss struct {
	// began is when it was cut off, and returned when the first of its hosts could send again. By settled, all is as if it had not been.
	began, returned, settled time.Time
	// before has the active alerts just before it began, and after just before it returned, by their labels.
	before, after map[string]AlertStatus
}

// loseRegion cuts one off for some minutes, in which its aggregators may be lost too and an engine may restart.
// It checks what needs no Prometheus, and returns once alerts have had time to settle.
func (f *fleet) loseRegion(random *rand.Rand) loss {
	l := loss{began: time.Now(), before: f.activeAlerts()}
	l.returned = l.began.Add(6*time.Minute + upTo(random, 6*time.Minute))
	keepsBacklog, losesAggregators, restarts := random.IntN(3) > 0, random.IntN(3) == 0, random.IntN(2) == 0
	f.t.Log(l.began.UnixMilli(), "lost region until", l.returned.UnixMilli(), "backlog", keepsBacklog, "without aggregators", losesAggregators, "restart", restarts)
	pages := f.pagesOf(dataMissingAlert)
	f.lock.Lock()
	for _, s := range f.senders[firstInUS:] {
		s.resumes, s.mends = l.returned.Add(upTo(random, 100*time.Second)), l.returned.Add(upTo(random, 100*time.Second))
	}
	f.lock.Unlock()
	if losesAggregators {
		f.set(faults{lastCensus: new(f.Census())})
	}
	if restarts {
		time.Sleep(upTo(random, 3*time.Minute))
		id := fmt.Sprint(random.IntN(len(f.engines)))
		if e := f.stop(id); len(f.engines) > 1 {
			e.disk = nil
		}
		time.Sleep(upTo(random, 30*time.Second))
		f.start(id)
	}
	time.Sleep(time.Until(l.returned))
	l.after = f.activeAlerts()
	f.requireOnlyTheRegionPaged(l)
	f.requireFleetAlertsBegan(l)

	f.set(faults{})
	f.lock.Lock()
	for _, s := range f.senders[firstInUS:] {
		if !keepsBacklog {
			s.queue = nil
		}
	}
	f.lock.Unlock()
	l.settled = l.returned.Add(100*time.Second + recovery + 4*time.Minute) // That leaves the slowest group two evaluations.
	time.Sleep(time.Until(l.settled) + 2*time.Minute)
	require.Equal(f.t, pages+1, f.pagesOf(dataMissingAlert))
	require.NotContains(f.t, fmt.Sprint(f.firing(time.Now())), dataMissingAlert)
	return l
}

// pagesOf counts the times that alerts with some name have fired.
func (w *world) pagesOf(name string) (count int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, pages := range w.pages {
		if pages[0].Name() == name {
			count += len(pages)
		}
	}
	return count
}

func (w *world) activeAlerts() map[string]AlertStatus {
	groups, err := w.engines["0"].Groups(w.t.Context())
	require.NoError(w.t, err)
	active := map[string]AlertStatus{}
	for _, g := range groups {
		for _, rule := range g.Rules {
			if rule.AlertingStatus != nil {
				for _, a := range rule.Alerts {
					active[labels.FromMap(a.Labels).String()] = a
				}
			}
		}
	}
	return active
}

// requireOnlyTheRegionPaged checks that no alert of a lost host has begun since its first sample was missed,
// and that Alertmanager has the region's page and just those of its hosts that are firing.
func (f *fleet) requireOnlyTheRegionPaged(l loss) {
	firing := f.firing(time.Now())
	require.Contains(f.t, firing, `{alertname="TerraceDataMissing", region="us", severity="critical"}`)
	for name, a := range l.after {
		if isInUS(a.Labels["host"]) {
			began, err := time.Parse(time.RFC3339Nano, a.ActiveAt)
			require.NoError(f.t, err)
			require.Less(f.t, began.Sub(l.began), scrapeInterval+time.Second, "%s began in the outage", name)
			_, pages := firing[name]
			require.Equal(f.t, a.State == "firing", pages, name)
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for name := range firing {
		if isInUS(f.pages[name][0].Labels.Get("host")) {
			require.Contains(f.t, l.after, name, "only Alertmanager has it")
		}
	}
}

// requireFleetAlertsBegan checks that each alert about no one host is active whose condition lately held on what is stored.
func (f *fleet) requireFleetAlertsBegan(l loss) {
	ask := rules.EngineQueryFunc(dialect.NewEngine(promql.EngineOpts{}), replica.View(f.world))
	for _, d := range f.engines["0"].definitions() {
		for _, s := range d.specs {
			if s.Alert == "" || d.key == builtInKey {
				continue
			}
			result, err := ask(f.t.Context(), s.Expr, lastBegun(d, time.Now().Add(-retryEvery)))
			require.NoError(f.t, err)
			for _, sample := range result {
				if !sample.Metric.Has("host") {
					name := labels.NewBuilder(sample.Metric).Del(model.MetricNameLabel).Set(labels.AlertName, s.Alert).Labels().String()
					require.Contains(f.t, slices.Collect(maps.Keys(l.after)), name, "the outage kept it from beginning")
				}
			}
		}
	}
}

// lastBegun returns the newest time whose evaluation a group should have begun by some moment.
func lastBegun(d *definition, by time.Time) time.Time {
	at := d.due(by)
	if !isScheduledBy(d, at, by) {
		return at.Add(-d.interval)
	}
	return at
}

// isScheduledBy reports whether a group's turn for a time has come by some moment, and those of all groups that it waits for.
func isScheduledBy(d *definition, at, by time.Time) bool {
	if by.Sub(at) >= d.settle+maxSpread { // No group's turn is later.
		return true
	}
	isLater := func(writer *definition) bool { return !isScheduledBy(writer, writer.timeUpTo(at), by) }
	return by.Sub(at) >= d.delay && !slices.ContainsFunc(d.writers, isLater)
}

// requireNothingResolved checks that no alert of a lost host, or one about no host that reads the fleet's samples, ended
// in a loss unless it did in Prometheus before any sample was missed.
func (f *fleet) requireNothingResolved(l loss, t truth) {
	for name, a := range l.before {
		host := a.Labels["host"]
		if host != "" && !isInUS(host) || strings.HasPrefix(a.Labels[labels.AlertName], "Terrace") || f.isBesideLoss(name) {
			continue
		}
		lastJudged := f.groupOfAlert(a.Labels[labels.AlertName]).due(l.began.Add(-retryEvery))
		if t.isActive(name, lastJudged, l.began.Add(scrapeInterval+time.Second)) {
			require.Equal(f.t, a.ActiveAt, l.after[name].ActiveAt, "%s ended in the outage", name)
		}
	}
}

// isBesideLoss reports whether the alert with some labels or series can read no sample of the lost region. Either it is about
// a host outside and reads no other's samples, or it reads no sender's at all. That goes by the rules' text, and not by the ruler's feeds.
func (f *fleet) isBesideLoss(name string) bool {
	_, rest, hasHost := strings.Cut(name, `host="`)
	host, _, _ := strings.Cut(rest, `"`)
	text := f.rules.textBehind(alertNameIn(name))
	if text == "" {
		return false
	}
	if hasHost {
		return !isInUS(host) && !strings.Contains(text, "topk") // No other expression mixes hosts and keeps their label.
	}
	return !sentMetric.MatchString(text)
}

var sentMetric, recordedMetric = regexp.MustCompile(`\b(level|work|latency|up)\b`), regexp.MustCompile(`r:\d_\d`)

// textBehind returns that of an installed alerting rule, and the expressions of all installed rules that it reads, even through others.
func (files ruleFiles) textBehind(alert string) (text string) {
	for _, file := range slices.Backward(files) {
		if file.isRemoved {
			continue
		}
		for _, rule := range file.alerts {
			if strings.HasPrefix(rule, "{alert: "+alert+",") {
				text = rule
			}
		}
		for _, r := range slices.Backward(file.records) {
			if !r.isRemoved && slices.Contains(recordedMetric.FindAllString(text, -1), r.name) {
				text += " " + r.expr
			}
		}
	}
	return text
}
