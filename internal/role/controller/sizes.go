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

// A measurement calls every agent, and a check, an install and its fold each need one. So a plan takes the sizes of any measurement
// that was still fresh when the plan was asked for, and measures only the rest. See journal/decisions/sharing-measurements.md.

const (
	// A measurement stays fresh for freshTimes as long as it took. So one summary is measured for at most a fifth of the time,
	// and a small cluster, which takes milliseconds, is measured for each request.
	freshTimes = 4
	// keepSizes is how much longer it is kept, for the plans that were asked for meanwhile.
	keepSizes = time.Minute
)

type askedAtKey struct{}

// markAsked notes that the plans under a context are asked for now, unless it has such a note.
func markAsked(ctx context.Context) context.Context {
	return context.WithValue(ctx, askedAtKey{}, askedAt(ctx))
}

// askedAt returns the time that markAsked has noted, or else the present.
func askedAt(ctx context.Context) time.Time {
	at, noted := ctx.Value(askedAtKey{}).(time.Time)
	if !noted {
		return time.Now()
	}
	return at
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
	freshUntil  time.Time
	profiles    []plan.Profile
	agentBudget int64
}

// measureFunc returns the sizes of candidates, and notes on what could not be measured.
type measureFunc func(candidates []*plan.Summary) (pull.MeasureReply, []string)

// get is measure for the candidates whose sizes are not kept, or are too old for ctx.
func (k *keptSizes) get(ctx context.Context, candidates []*plan.Summary, measure measureFunc) (pull.MeasureReply, []string) {
	began := time.Now()
	reply, lacking := k.lookUp(candidates, askedAt(ctx))
	asked := pull.Pick(candidates, lacking)
	measured, notes := measure(asked)
	for i, size := range measured.Sizes {
		reply.Sizes[lacking[i]] = size
	}
	reply.Profiles = append(reply.Profiles, measured.Profiles...)
	reply.AgentBudget = pull.LeastBudget(reply.AgentBudget, measured.AgentBudget)
	reply.LeftOut, reply.ShardsLeftOut = measured.LeftOut, measured.ShardsLeftOut
	if len(notes) == 0 && len(asked) > 0 {
		k.keep(asked, measured, freshTimes*time.Since(began))
	}
	return reply, notes
}

// lookUp returns the sizes of the measurements that were fresh at a time, and the indexes of the other candidates.
func (k *keptSizes) lookUp(candidates []*plan.Summary, at time.Time) (reply pull.MeasureReply, lacking []int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	reply.Sizes = make([]summary.Size, len(candidates))
	used := map[*measurement]bool{}
	for i, s := range candidates {
		kept, found := k.byID[planner.SizeID(s)]
		if !found || !at.Before(kept.of.freshUntil) {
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

func (k *keptSizes) keep(candidates []*plan.Summary, reply pull.MeasureReply, freshFor time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.byID == nil {
		k.byID = map[string]keptSize{}
	}
	m := &measurement{time.Now().Add(freshFor), reply.Profiles, reply.AgentBudget}
	for i, s := range candidates {
		k.byID[planner.SizeID(s)] = keptSize{reply.Sizes[i], m}
	}
	time.AfterFunc(freshFor+keepSizes, func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		maps.DeleteFunc(k.byID, func(_ string, kept keptSize) bool { return kept.of == m })
	})
}
