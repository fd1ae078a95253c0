//go:build linux

package history

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

const (
	rulesOwner   = "on-call"
	ruleInterval = 15 * time.Second
	// ruleDelay is how long after its time an evaluation sees every acknowledged write.
	ruleDelay = 5 * time.Second
	// senderDelay is how late the rules' samples are sent, so that an evaluation which does not wait lacks some.
	senderDelay = 3 * time.Second
	ruleWindow  = time.Minute

	// ruleFile takes a host's name.
	ruleFile = `groups:
  - name: %[1]s
    interval: 15s
    rules:
      - record: host:watched:count1m
        expr: sum by (host) (count_over_time(watched{host=%[1]q}[1m]))
      - alert: Watched
        expr: sum by (host) (count_over_time(watched{host=%[1]q}[1m])) > 0
        for: 15s
`
)

// watchedHost sends a sample each second. One rule counts them, and another alerts while there are any.
type watchedHost struct {
	w    *world
	name string
	// firstPoint is the time of the rules' first evaluation that had a sample.
	firstPoint time.Time
	// stop ends its sender.
	stop func()
	// held keeps its samples in the sender's queue.
	held atomic.Bool

	mu     sync.Mutex
	writes []watchedWrite
	// spikeFrom and spikeTo bound the samples whose value is 1. The others are 0.
	spikeFrom, spikeTo time.Time
}

// watchedWrite was never acknowledged if that time is zero.
type watchedWrite struct {
	sampled, acknowledged time.Time
	value                 float64
}

func ruleFaults() (all []fault) {
	for _, f := range []namedHarm{{"kill", killed}, {"pause", paused}} {
		all = append(all, fault{name: f.name + " the engine of a rule", prepare: func(w *world) harm { return rulesMove(w, f.harm) }})
	}
	return all
}

// rulesMove harms the engine that runs a group. Another must take the group over, and give it back.
func rulesMove(w *world, how func(*world, *rig.Node) harm) harm {
	host := watchByRules(w, ruleFile)
	engine := w.engineOfGroup(host.name)
	h := how(w, engine)
	h.during = func() { host.awaitPoint(w.another(engine)) }
	h.mend = inOrder(h.mend, func() {
		host.awaitPoint(engine)
		host.stop()
		host.judgePoints()
		host.judgeAlert()
	})
	h.after = func() {
		host.awaitMendedPoints(host.lastSampled())
		w.removeRules()
	}
	return h
}

// watchByRules starts a host, and returns once the rules of a file have recorded a point of it.
func watchByRules(w *world, rules string) *watchedHost {
	time.Sleep(time.Until(w.gaveUpAt.Add(ruleWindow)))
	host := newWatchedHost(w)
	file := cluster.File(w.T, "rules.yaml", fmt.Sprintf(rules, host.name))
	w.Await("the rules are admitted", func() error { return w.Terrace(w.Nodes, "plan", "install", "--owner", rulesOwner, "--evaluate", file) })
	w.Settle()
	host.awaitPoint(w.one("engine"))
	host.firstPoint = time.UnixMilli(host.points(host.recorded())[0].T)
	return host
}

func (w *world) removeRules() {
	none := cluster.QueryFile(w.T)
	w.Await("the rules are removed", func() error {
		return w.Terrace(w.Nodes, "plan", "install", "--owner", rulesOwner, "--no-evaluate", none)
	})
}

func newWatchedHost(w *world) *watchedHost {
	ctx, cancel := context.WithCancel(w.T.Context())
	var sender sync.WaitGroup
	host := &watchedHost{w: w, name: fmt.Sprint("watched-", len(w.Faults())), stop: inOrder(cancel, sender.Wait)}
	w.T.Cleanup(host.stop)
	agent := w.one("agent")
	sender.Go(func() {
		for next := time.Now().Truncate(time.Second); await.Sleep(ctx, time.Until(next)+senderDelay); next = next.Add(time.Second) {
			host.sample(next)
			// After a slow write, the samples that have fallen due go together.
			if !host.held.Load() && time.Since(next) < senderDelay+time.Second {
				host.sendQueue(agent)
			}
		}
	})
	return host
}

func (host *watchedHost) sample(at time.Time) {
	host.mu.Lock()
	defer host.mu.Unlock()
	write := watchedWrite{sampled: at}
	if at.After(host.spikeFrom) && at.Before(host.spikeTo) {
		write.value = 1
	}
	host.writes = append(host.writes, write)
}

// sendQueue sends all samples that are not acknowledged, once. Only the sender may call it.
func (host *watchedHost) sendQueue(agent *rig.Node) {
	first := slices.IndexFunc(host.writes, func(write watchedWrite) bool { return write.acknowledged.IsZero() })
	queue, batch := host.writes[first:], series.Series{Labels: labels.FromStrings("__name__", "watched", "host", host.name)}
	for _, write := range queue {
		batch.Samples = append(batch.Samples, series.Sample{T: write.sampled.UnixMilli(), F: write.value})
	}
	if !host.w.Write(agent, batch).Taken() {
		return
	}
	host.mu.Lock()
	defer host.mu.Unlock()
	for i := range queue {
		queue[i].acknowledged = time.Now()
	}
}

// window returns the writes of the samples that a range selector reads at a time.
func (host *watchedHost) window(at time.Time, length time.Duration) (writes []watchedWrite) {
	host.mu.Lock()
	defer host.mu.Unlock()
	for _, write := range host.writes {
		if !write.sampled.After(at) && at.Sub(write.sampled) < length {
			writes = append(writes, write)
		}
	}
	return writes
}

// lastSampled returns the time of the newest sample that was acknowledged.
func (host *watchedHost) lastSampled() (last time.Time) {
	for _, write := range host.window(time.Now(), time.Hour) {
		if !write.acknowledged.IsZero() {
			last = write.sampled
		}
	}
	return last
}

func (w *world) engineOfGroup(name string) *rig.Node {
	var engines rig.Nodes
	w.Await("an engine runs the group", func() error {
		var reply struct {
			Data struct {
				Groups []struct{ Name, Engine string }
			}
		}
		body, err := cluster.Get(w.Engines()[0] + "/api/v1/rules")
		err = errors.Join(err, json.Unmarshal(body, &reply))
		for _, group := range reply.Data.Groups {
			if group.Name == name {
				engines = w.Nodes.Where(func(n *rig.Node) bool { return n.ID == group.Engine })
			}
		}
		if len(engines) == 0 {
			return errors.Join(err, fmt.Errorf("the rules are %s", body))
		}
		return nil
	})
	return engines[0]
}

func (host *watchedHost) recorded() string {
	return fmt.Sprintf("host:watched:count1m{host=%q}", host.name)
}

// awaitPoint waits until an engine reads a point that was recorded for a time after the present.
func (host *watchedHost) awaitPoint(engine *rig.Node) {
	now := time.Now().UnixMilli()
	host.w.Await("a point is recorded", func() error {
		all, err := host.w.lastHour(engine.URL, host.recorded())
		if len(all) == 0 || !slices.ContainsFunc(all[0].Values, func(p check.Point) bool { return p.T > now }) {
			return errors.Join(err, fmt.Errorf("there is none after %d in %v", now, all))
		}
		return nil
	})
}

// points returns those of the one series that a selector matches.
func (host *watchedHost) points(selector string) []check.Point {
	all, err := host.w.lastHour(host.w.RawQuery, selector)
	host.w.Must(err)
	require.Len(host.w.T, all, 1, selector)
	return all[0].Values
}

// judgePoints checks each recorded value against the writes, and that a move of the group cost at most one evaluation.
func (host *watchedHost) judgePoints() {
	const moves = 2 // Away, and back.
	t, points := host.w.T, host.points(host.recorded())
	due := (points[len(points)-1].T-points[0].T)/ruleInterval.Milliseconds() + 1
	assert.LessOrEqual(t, int(due)-len(points), moves, "too many evaluations were lost")
	for i, point := range points {
		at := time.UnixMilli(point.T)
		least, most := host.mayCount(at)
		assert.True(t, least <= point.V && point.V <= most, "the rule recorded %v for %s, and not %v to %v", point.V, at.Format(time.TimeOnly), least, most)
		if i > 0 {
			since := at.Sub(time.UnixMilli(points[i-1].T))
			assert.Contains(t, []time.Duration{ruleInterval, 2 * ruleInterval}, since, "the rule recorded nothing for %v before %s", since, at.Format(time.TimeOnly))
		}
	}
}

// mayCount bounds the samples that the evaluation for a time may see.
func (host *watchedHost) mayCount(at time.Time) (least, most float64) {
	for _, write := range host.window(at, ruleWindow) {
		most++
		if !write.acknowledged.IsZero() && write.acknowledged.Sub(at) < ruleDelay {
			least++
		}
	}
	return least, most
}

// judgeAlert checks that no move of the group made the alert stop, or start again.
func (host *watchedHost) judgeAlert() {
	recorded := host.points(host.recorded())
	recorded = recorded[:len(recorded)-1] // The newest evaluation may still be under way.
	pending := host.points(fmt.Sprintf(`ALERTS{host=%q,alertstate="pending"}`, host.name))
	firing := host.points(fmt.Sprintf(`ALERTS{host=%q,alertstate="firing"}`, host.name))
	assert.Len(host.w.T, pending, 1, "the alert was pending for over one interval")
	assert.Less(host.w.T, pending[0].T, firing[0].T)
	for _, point := range recorded {
		fired := slices.ContainsFunc(firing, func(p check.Point) bool { return p.T == point.T })
		assert.True(host.w.T, fired || point.T < firing[0].T, "the alert did not fire at %s", time.UnixMilli(point.T).Format(time.TimeOnly))
	}
}
