//go:build linux

package history

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// rulerFaults strike the agent of a host while another agent passes it a rule's outputs for that host.
func rulerFaults() (all []fault) {
	for _, how := range []struct {
		name string
		harm func(*world, *rig.Node) harm
	}{{"kill", killed}, {"pause", paused}, {"restore", restored}, {"isolate", isolated}} {
		all = append(all, fault{name: how.name + " agent under a ruler", prepare: func(w *world) harm {
			home := w.victim("agent")
			r, h := newRuler(w, home, w.another(home)), how.harm(w, home)
			mend := h.mend
			h.mend = func() {
				call(mend)
				r.judge()
			}
			return h
		}})
	}
	return all
}

// ruler records one sample a second for a host, one at a time. So it knows just how many an answer with no lag must count.
type ruler struct {
	w            *world
	count        string
	acknowledged atomic.Int64
	stop         func()
}

func newRuler(w *world, home, agent *rig.Node) *ruler {
	host := fmt.Sprint("ruled-", len(w.Planned))
	r := &ruler{w: w, count: fmt.Sprintf("sum(count_over_time(host:load:avg{host=~%q}[30m]))", host+"|none")}
	w.Planned = append(w.Planned, r.count)
	w.Install(w.Nodes)
	sample := func(metric string) rawclient.Series {
		return rawclient.Series{Labels: labels.FromStrings("__name__", metric, "host", host), Samples: []rawclient.Sample{{T: time.Now().UnixMilli(), F: 1}}}
	}
	w.Await("the host's agent takes its samples", func() error { return taken(w.Write(home, sample("ruled_load")).Taken()) })

	ctx, cancel := context.WithCancel(w.T.Context())
	var running sync.WaitGroup
	r.stop = func() {
		cancel()
		running.Wait()
	}
	w.T.Cleanup(r.stop)
	running.Go(func() {
		for turn := 0; await.Sleep(ctx, time.Second); turn++ {
			// Its own agent is unharmed, so a write that is under way is seen through even when the ruler is stopped.
			for output := sample("host:load:avg"); !w.Write(agent, output).Taken() && await.Sleep(w.T.Context(), 200*time.Millisecond); {
			}
			r.acknowledged.Add(1)
			engines := w.Engines()
			if !assert.NoError(w.T, r.agrees(engines[turn%len(engines)], []string{"", "raw", "store"}[turn%3])) {
				return
			}
		}
	})
	r.awaitOutputs()
	w.Settle()
	return r
}

func taken(ok bool) error {
	if !ok {
		return errors.New("not acknowledged yet")
	}
	return nil
}

func (r *ruler) awaitOutputs() {
	enough := r.acknowledged.Load() + 3
	r.w.Await("a rule's outputs are acknowledged", func() error { return taken(r.acknowledged.Load() >= enough || r.w.T.Failed()) })
}

// agrees fails unless an engine counts every acknowledged output once. An instant query of a recorded metric has no lag.
func (r *ruler) agrees(engine, source string) error {
	request := load.Instant(r.count, time.Now())
	request.Source = source
	answer, err := r.w.Ask(engine, request)
	if err != nil {
		return err
	}
	return r.hasAll(answer)
}

func (r *ruler) hasAll(answer *check.Response) error {
	if got, want := answer.Data.Result, r.acknowledged.Load(); len(got) != 1 || got[0].Value.V != float64(want) {
		return fmt.Errorf("%s: %s is %+v from %+v, want %d", time.Now().Format(time.TimeOnly), r.count, got, *answer.Terrace, want)
	}
	return nil
}

// judge stops the ruler once it has outlasted the fault, and checks that summaries have each of its outputs once.
func (r *ruler) judge() {
	r.awaitOutputs()
	r.stop()
	const step = 15 * time.Second
	end := time.Now().Truncate(step).Add(step)
	time.Sleep(time.Until(end))
	r.w.Settle()
	request := load.Instant(r.count, end)
	request.Source = "summary"
	for _, engine := range r.w.Engines() {
		var answer *check.Response
		r.w.Await("summaries reach the ruler's last output", func() (err error) {
			if answer, err = r.w.Ask(engine, request); err == nil && *answer.Terrace.EvaluatedAt < float64(end.Unix()) {
				return fmt.Errorf("they end at %.0f", *answer.Terrace.EvaluatedAt)
			}
			return err
		})
		assert.NoError(r.w.T, r.hasAll(answer))
	}
}
