//go:build linux

package history

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// storeFaults are the raw nodes' own, on a folder and on a bucket alike.
func storeFaults() []fault {
	return []fault{
		clockFault("raw"), oneHoursAhead("raw"), sharedClock("the store, the controllers and an agent", "raw", "agent"),
		{name: "kill the store until graphs are old", prepare: graphsGrowOld},
	}
}

// outage is a harm that stops all writes.
func outage(w *world, h harm) harm {
	h.noRaw, h.graphsGoOn = true, true
	h.during = func() { w.awaitUnavailable(w.all("agent")...) }
	return h
}

func storeKilled(w *world) harm { return killedTogether(w, w.all("raw")) }

// graphsGrowOld keeps the store down for longer than max_lag. Every engine must then date its graphs, and refuse all else.
func graphsGrowOld(w *world) harm {
	w.Settle()
	h := outage(w, storeKilled(w))
	h.during = inOrder(h.during, func() {
		time.Sleep(time.Until(w.faultBegan.Add(65 * time.Second)))
		for _, engine := range w.all("engine") {
			r := fleetGraph()
			w.Send(engine, r)
			answer, err := w.Ask(engine.URL, r)
			w.Must(err)
			assert.Contains(w.T, strings.Join(answer.Warnings, "\n"), "out of date", engine.ID)
			assert.Less(w.T, *answer.Terrace.AsOf, float64(w.faultBegan.Unix()+2), engine.ID)
			assert.NotEmpty(w.T, answer.Data.Result, engine.ID)

			r.Draw = false
			_, err = w.Ask(engine.URL, r)
			assert.ErrorContains(w.T, err, "HTTP 503", engine.ID)
		}
	})
	return h
}

// fleetGraph is a planned request for drawing.
func fleetGraph() load.Request {
	return load.Range("sum(rate(http_requests_total[5m]))", time.Now(), 15*time.Minute, 15*time.Second)
}

var alsoWithBlocks = regexp.MustCompile(`^(kill raw|(kill|pause) an owner( under a stand-in)?|restore (raw|a backup|some logs))$`)

// withBlocksToo adds a second making of some faults, on logs that have cut blocks, as all have after half an hour.
func withBlocksToo(all []fault) []fault {
	for _, f := range all {
		if !alsoWithBlocks.MatchString(f.name) {
			continue
		}
		all = append(all, fault{name: f.name + " with blocks", altered: true, prepare: func(w *world) harm {
			w.Await("every log has a block", func() error {
				for _, log := range w.Logs() {
					if log.Sources > 0 && log.Blocks == 0 {
						return fmt.Errorf("log %d has none", log.Log)
					}
				}
				return nil
			})
			return f.prepare(w)
		}})
	}
	return all
}

// straightToStore has a host write ten minutes to a raw node, which end some time ago. If that is now, it goes on live.
// Given an agent, it first sends half of them there.
func straightToStore(w *world, ago time.Duration, agent *rig.Node) harm {
	until, raw := time.Now().Add(-ago), w.one("raw")
	host := w.EnlistDirect(until.Add(-10*time.Minute), raw)
	require.Zero(w.T, w.Model.Delay(host.Number), "%s would hold back its samples", fleet.HostName(host.Number))
	if agent != nil {
		host.SendTo(agent)
		w.Must(host.Load(until.Add(-5*time.Minute), cluster.Patience))
		w.Settle()
		host.SendTo(raw)
	}
	return harm{
		begin: func() {
			w.Must(host.Load(until, cluster.Patience))
			if ago == 0 {
				host.GoLive()
			}
		},
		mend: func() {
			host.Leave()
			total := load.Instant("sum(increase(http_requests_total[1h]))", time.Now().Truncate(15*time.Second))
			w.Await("every answer has the host", func() error { return w.agree(total) })
			w.Settle()
		},
	}
}

// agree fails unless every engine gives the same one series for a request as it does from raw.
func (w *world) agree(r load.Request) error {
	fromRaw := r
	fromRaw.Source = "store"
	for _, engine := range w.Engines() {
		got, err := w.Ask(engine, r)
		want, rawErr := w.Ask(engine, fromRaw)
		err = errors.Join(err, rawErr)
		if err != nil {
			return err
		}
		if len(got.Data.Result) != 1 || len(want.Data.Result) != 1 {
			return fmt.Errorf("%s has %d series, and %d from raw", r.Expr, len(got.Data.Result), len(want.Data.Result))
		}
		a, b, bound := *got.Data.Result[0].Value, *want.Data.Result[0].Value, got.Terrace.Error
		if a.T != b.T || *got.Terrace.EvaluatedAt != *want.Terrace.EvaluatedAt || !(math.Abs(a.V-b.V) <= (bound.Relative+1e-9)*math.Abs(b.V)+bound.Absolute) {
			return fmt.Errorf("%s is %v from %s, and %v from raw", r.Expr, a, got.Terrace.Source, b)
		}
	}
	return nil
}
