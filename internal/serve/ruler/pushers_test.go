package ruler

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// push has a sender with no `up` send a series of `work`. It queues its samples from one time to another.
func (w *world) push(stalls, resumes time.Time, name ...string) {
	go func() {
		for at := time.Now(); await.Sleep(w.t.Context(), time.Until(at)); at = at.Add(5 * time.Second) {
			if at.After(stalls) && !await.Sleep(w.t.Context(), time.Until(resumes)) {
				return
			}
			w.put(labels.FromStrings(append([]string{"__name__", "work"}, name...)...), at.UnixMilli(), float64(at.Unix()))
		}
	}()
}

func (w *world) restartAfter(id string, pause time.Duration) {
	w.stop(id)
	time.Sleep(pause)
	w.start(id)
}

func TestJobsThatEndedInALongBreakStopNoOtherHostsRules(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		stop := time.Now().Add(2 * time.Minute)
		w.scrape(20, "up", one)
		w.scrape(20, "work", func(host int) float64 {
			if since := time.Since(stop); host == 0 && since > 200*time.Second && since < 260*time.Second {
				return 0
			}
			return 1
		})
		for job := range 5 {
			w.push(stop, stop.Add(time.Hour), "host", fmt.Sprint("job", job))
		}
		w.install(time.Until(stop), groupOf("g", `{record: copy, expr: work}`, `{alert: Idle, expr: copy == 0, for: 15s}`, `{record: hosts, expr: sum(up)}`))
		w.restartAfter("0", 3*time.Minute)
		restarted := time.Now()
		time.Sleep(70 * time.Second)
		w.requirePages("Idle 0")
		w.requireRecorded("hosts", restarted, 20)
	})
}

func TestRulesWaitForASlowSenderWithNoUpOrNoSourceLabel(t *testing.T) {
	for _, label := range []string{"host", "service"} {
		t.Run(label, func(t *testing.T) {
			inWorld(t, 1, func(w *world) {
				stop := time.Now().Add(3 * time.Minute)
				w.push(stop, stop.Add(100*time.Second), label, "slow", "kind", "pushed")
				w.work(5)
				w.install(time.Until(stop), groupOf("g", `{record: total, expr: "round(sum(rate(work[1m])))"}`,
					`{record: pushed, expr: 'round(sum(rate(work{kind="pushed"}[1m]))) or vector(0)'}`, `{alert: Idle, expr: pushed < 1}`,
					`{alert: Gone, expr: 'absent_over_time(work{kind="pushed"}[30s])'}`))
				w.restartAfter("0", 20*time.Second)
				time.Sleep(4 * time.Minute)
				w.requirePages()
				w.requireRecorded("total", time.Time{}, 6)
				w.requireRecorded("pushed", time.Time{}, 1)
			})
		})
	}
}
