// Package schedule decides which work a node does next.
//
// Work takes its priority, deadline and client from its context, which carries them from node to node. A node has one
// Scheduler, with a Queue for each thing that work competes for, and a queue has lanes of slots. Five rules apply:
//
//   - Urgent work goes first, and has lanes that other work cannot fill.
//   - Background work has only the cores that live work leaves, and a small share if that leaves none.
//   - Cheap work never waits for costly work. Nobody need know the cost beforehand: work starts in a lane with a
//     time limit, and moves on when it outruns that. If the next lane is full the work is evicted, and waits holding nothing.
//   - Clients take turns, and one that holds several slots gives one up to a client that has none.
//   - Work whose caller has left is dropped, and work that cannot start in time is refused at once.
//
// No answer depends on any of this. See journal/decisions/scheduler.md for the alternatives.
package schedule

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// ErrOverloaded is wrapped by every refusal of a turn.
var ErrOverloaded = errors.New("overloaded")

// Lane is some slots of a queue. Work takes the first lane that it fits and that has a free slot.
type Lane struct {
	Slots int
	// Serves lists the priorities that may use the lane. Nil means all.
	Serves []Priority
	// Limit, if not 0, keeps out work that is expected to take longer, and moves on work that does.
	Limit time.Duration
	// Known keeps out work unless some of its kind has run to its end. A burst of new kinds then cannot fill the lane.
	Known bool
	// WhileLive, if not 0, replaces Slots while Urgent or Live work has a turn in the queue.
	WhileLive int
}

// Resource describes a queue. Each priority that uses it needs a lane with no Limit.
type Resource struct {
	Lanes []Lane
	// Backlog, if not 0, is how many queries may wait. Other work is bounded by the nodes that send it.
	Backlog int
	// Spare, if set, must admit each turn of Background work before that waits for a lane.
	Spare *Spare
}

// Config describes a node's resources. One with no lanes must not be used.
type Config struct{ Processor, Evaluations, Store, Calls Resource }

// Scheduler is the queues of one node. Work may hold turns in several, which it takes in the order of these fields.
type Scheduler struct {
	// Calls is for work that other nodes do for this one.
	Calls *Queue
	// Store is for work that reads the raw store.
	Store *Queue
	// Evaluations is for queries that read no raw samples.
	Evaluations *Queue
	// Processor is for other work that only computes.
	Processor *Queue
}

// New returns a node's scheduler. It is a prometheus.Collector.
func New(c Config) *Scheduler {
	return &Scheduler{
		Calls: newQueue("calls", c.Calls), Store: newQueue("store", c.Store),
		Evaluations: newQueue("evaluations", c.Evaluations), Processor: newQueue("processor", c.Processor),
	}
}

func describe(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("terrace_scheduler_"+name, help, []string{"resource", "priority"}, nil)
}

var (
	runningDesc = describe("running", "Work that has a turn.")
	waitingDesc = describe("waiting", "Work that is waiting for a turn.")
	turnsDesc   = describe("turns_total", "Turns given.")
	waitedDesc  = describe("wait_seconds_total", "Time spent waiting for the turns given.")
	heldDesc    = describe("held_seconds_total", "Time for which the turns that have ended were held.")
	busyDesc    = describe("busy_seconds_total", "Time in which any turn was held.")
	endedDesc   = describe("last_end_timestamp_seconds", "When the last turn ended.")
	refusedDesc = describe("refused_total", "Work that was refused because too much was waiting.")
	evictedDesc = describe("evicted_total", "Work that was stopped and queued again, to let cheaper work or another client run.")
)

// Describe implements prometheus.Collector.
func (s *Scheduler) Describe(out chan<- *prometheus.Desc) {
	for _, d := range []*prometheus.Desc{runningDesc, waitingDesc, turnsDesc, waitedDesc, heldDesc, busyDesc, endedDesc, refusedDesc, evictedDesc} {
		out <- d
	}
}

// Collect implements prometheus.Collector. It leaves out the priorities that a queue has never seen.
func (s *Scheduler) Collect(out chan<- prometheus.Metric) {
	for _, q := range []*Queue{s.Calls, s.Store, s.Evaluations, s.Processor} {
		for p := range Priority(priorities) {
			stats := q.Stats(p)
			if stats == (Stats{}) {
				continue
			}
			send := func(d *prometheus.Desc, kind prometheus.ValueType, v float64) {
				out <- prometheus.MustNewConstMetric(d, kind, v, q.name, p.String())
			}
			send(runningDesc, prometheus.GaugeValue, float64(stats.Running))
			send(waitingDesc, prometheus.GaugeValue, float64(stats.Waiting))
			send(turnsDesc, prometheus.CounterValue, float64(stats.Turns))
			send(waitedDesc, prometheus.CounterValue, stats.Waited.Seconds())
			send(heldDesc, prometheus.CounterValue, stats.Held.Seconds())
			send(busyDesc, prometheus.CounterValue, stats.Busy.Seconds())
			if !stats.LastEnd.IsZero() {
				send(endedDesc, prometheus.GaugeValue, float64(stats.LastEnd.UnixMilli())/1e3)
			}
			send(refusedDesc, prometheus.CounterValue, float64(stats.Refused))
			send(evictedDesc, prometheus.CounterValue, float64(stats.Evicted))
		}
	}
}

// Stats are a queue's figures for one priority. All but the first two only grow.
type Stats struct {
	Running, Waiting        int
	Turns, Refused, Evicted int
	// Held adds up the turns that have ended. Busy counts the time in which turns overlapped once.
	Waited, Held, Busy time.Duration
	LastEnd            time.Time
}

// Stats returns the figures of one priority.
func (q *Queue) Stats(p Priority) Stats {
	q.mu.Lock()
	defer q.mu.Unlock()
	stats := q.stats[p]
	stats.Waiting = len(q.waiting[p])
	if stats.Running > 0 {
		stats.Busy += time.Since(q.busySince[p])
	}
	return stats
}
