// Package eval evaluates PromQL above tables of panes, or above raw samples.
//
// It takes an expression, some steps and a reader for each leaf. It returns values, their error bound, and the steps
// that it could not decide. It does not know where the tables come from, and never chooses another way to an answer.
//
// Start with Session.Evaluate in piece.go, and then read operators.go. graph.go cuts up a long range.
package eval

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/pellucid-freight/terrace/internal/execution/query/kernel"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

// Engine is what all the evaluations of a node share. It is safe for concurrent use.
type Engine struct {
	// Layouts is what kernels remember about labels.
	Layouts *kernel.Layouts

	// points is the most that one query may hold.
	points int
	exact  *promql.Engine
}

// NewEngine returns an Engine whose queries may each hold so many points and take so long.
func NewEngine(points int, timeout time.Duration, layoutBytes int) *Engine {
	return &Engine{
		Layouts: kernel.NewLayouts(layoutBytes),
		points:  points,
		exact:   dialect.NewEngine(promql.EngineOpts{MaxSamples: points, Timeout: timeout}),
	}
}

// Options are what all the evaluations of one request have in common.
type Options struct {
	// Text is the query. With the steps, it tells the queue which evaluations cost about the same.
	Text string
	// Lookback is zero for the default.
	Lookback time.Duration
	// Queue gives evaluations their turns, and Patience is their schedule.Work.Patience.
	Queue    *schedule.Queue
	Patience time.Duration
	// LackOfTime returns the error that would end the request within some time, or nil. Only a Rehearsal calls it.
	LackOfTime func(ctx context.Context, needed time.Duration) error
}

// Session owns the memory of one request's evaluations. Their values are valid until Close. One goroutine uses it.
type Session struct {
	*Engine
	options  Options
	cleanups []func()
}

// NewSession returns a session that holds nothing yet.
func (e *Engine) NewSession(options Options) *Session { return &Session{Engine: e, options: options} }

// Fork returns another session for the same request, which may be used on another goroutine and is closed separately.
func (n *Session) Fork() *Session { return n.NewSession(n.options) }

// OnClose has f called when what the session now holds is given back.
func (n *Session) OnClose(f func()) { n.cleanups = append(n.cleanups, f) }

// Close gives back all that the session holds. It may then be used again.
func (n *Session) Close() { n.releaseFrom(0) }

// releaseFrom runs all the cleanups but the first few.
func (n *Session) releaseFrom(first int) {
	for _, cleanup := range n.cleanups[first:] {
		cleanup()
	}
	clear(n.cleanups[first:])
	n.cleanups = n.cleanups[:first]
}

// NewCharge returns a part of the request's memory that is given back when the session is closed.
func (n *Session) NewCharge(ctx context.Context) *memory.Charge {
	charged := &memory.Charge{Hold: memory.HoldOf(ctx)}
	n.OnClose(charged.Release)
	return charged
}

// Compute runs an evaluation over some steps that reads no raw samples. One that outlasts its lane is stopped,
// gives back what it has made, and is run again in a lane for longer work.
func (n *Session) Compute(ctx context.Context, s Steps, f func(context.Context) error) (err error) {
	made := len(n.cleanups)
	work := schedule.Work{Kind: fmt.Sprint(s.Step, s.Count(), n.options.Text), Patience: n.options.Patience}
	refusal := n.options.Queue.Do(schedule.With(ctx, schedule.Query), work, func(ctx context.Context) {
		n.releaseFrom(made)
		err = f(ctx)
		if err != nil {
			n.releaseFrom(made)
		}
	})
	return cmp.Or(Overloaded(refusal, "add engines"), err)
}
