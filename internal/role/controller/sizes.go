package controller

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// One install makes up to three plans, and a measurement calls every agent. So a plan takes the sizes of any
// measurement that began after it was asked for, and measures only the rest. See journal/decisions/sharing-measurements.md.

// keepSizes is how long a measurement is kept after it has ended. The plan that admits a large install takes a part of that.
const keepSizes = 2 * time.Minute

type askedAtKey struct{}

// askedAt notes when the plans under a context were asked for, unless it has such a note.
func askedAt(ctx context.Context, at time.Time) context.Context {
	if ctx.Value(askedAtKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, askedAtKey{}, at)
}

// whenAsked returns the time that askedAt has noted, or else the present.
func whenAsked(ctx context.Context) time.Time {
	return askedAt(ctx, time.Now()).Value(askedAtKey{}).(time.Time)
}

// keptSizes has the results of recent measurements that left nothing out. It is safe for concurrent use.
type keptSizes struct {
	mu sync.Mutex
	// byID is by planner.SizeID.
	byID map[string]keptSize
}

type keptSize struct {
	summary.Size
	of *measurement
}

// measurement is what the sizes of one call to the fleet have in common.
type measurement struct {
	began       time.Time
	profiles    []plan.Profile
	agentBudget int64
}

// measureFunc returns the sizes of candidates, and notes on what could not be measured.
type measureFunc func(candidates []*plan.Summary) (pull.MeasureReply, []string)

// get is measure for the candidates whose sizes are not kept, or are too old for ctx.
func (k *keptSizes) get(ctx context.Context, candidates []*plan.Summary, measure measureFunc) (pull.MeasureReply, []string) {
	began := time.Now()
	reply, lacking := k.lookUp(candidates, whenAsked(ctx))
	asked := pull.Pick(candidates, lacking)
	measured, notes := measure(asked)
	for i, size := range measured.Sizes {
		reply.Sizes[lacking[i]] = size
	}
	reply.Profiles = append(reply.Profiles, measured.Profiles...)
	reply.AgentBudget = pull.LeastBudget(reply.AgentBudget, measured.AgentBudget)
	if len(notes) == 0 && len(asked) > 0 {
		k.keep(asked, measured, began)
	}
	return reply, notes
}

// lookUp returns the sizes of the measurements that began after a time, and the indexes of the other candidates.
func (k *keptSizes) lookUp(candidates []*plan.Summary, since time.Time) (reply pull.MeasureReply, lacking []int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	reply.Sizes = make([]summary.Size, len(candidates))
	used := map[*measurement]bool{}
	for i, s := range candidates {
		kept, found := k.byID[planner.SizeID(s)]
		if !found || !kept.of.began.After(since) {
			lacking = append(lacking, i)
			continue
		}
		reply.Sizes[i] = kept.Size
		if !used[kept.of] {
			used[kept.of] = true
			reply.Profiles = append(reply.Profiles, kept.of.profiles...)
			reply.AgentBudget = pull.LeastBudget(reply.AgentBudget, kept.of.agentBudget)
		}
	}
	return reply, lacking
}

func (k *keptSizes) keep(candidates []*plan.Summary, reply pull.MeasureReply, began time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.byID == nil {
		k.byID = map[string]keptSize{}
	}
	m := &measurement{began, reply.Profiles, reply.AgentBudget}
	for i, s := range candidates {
		k.byID[planner.SizeID(s)] = keptSize{reply.Sizes[i], m}
	}
	time.AfterFunc(keepSizes, func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		maps.DeleteFunc(k.byID, func(_ string, kept keptSize) bool { return kept.of == m })
	})
}
