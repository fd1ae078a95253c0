package ruler

import (
	"maps"
	"sync"
	"time"
)

// An engine that takes a group over works out from RanUntil which times were open. That fails for a rule that was behind,
// as one is whose queries fail, or that waits for a gap. So engines tell each other, and keep on disk, how far those rules have come.

// Arrears has the alerting rules that have lately been behind, by id. It is immutable.
type Arrears map[string]Judged

// Judged says how far a rule has come.
type Judged struct {
	_ struct{} `cbor:",toarray"`
	// Open is its first open time, in Unix milliseconds. IsBehind is unset once RanUntil tells that again.
	Open     int64
	IsBehind bool
}

// knownArrears has the furthest that this engine has seen or heard of each rule.
type knownArrears struct {
	mu  sync.Mutex
	all Arrears
}

func (k *knownArrears) current() Arrears {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.all
}

// add takes in some news. It drops what can no longer be made up, and what a clock dated while it was ahead.
func (k *knownArrears) add(news Arrears, now time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	all := Arrears{}
	maps.Copy(all, k.all)
	for id, judged := range news {
		if known := all[id]; judged.Open > known.Open || judged.Open == known.Open && judged.IsBehind {
			all[id] = judged
		}
	}
	maps.DeleteFunc(all, func(_ string, judged Judged) bool {
		return judged.Open < now.Add(-breaksKept).UnixMilli() || judged.Open > now.Add(leastJump).UnixMilli()
	})
	k.all = all
}

// openIfRunUntil returns the first time that was open if a rule kept up until some time.
// The last evaluation that began may not have ended.
func (g *group) openIfRunUntil(r *rule, ranUntil time.Time) time.Time {
	return g.firstOpen(r, g.due(ranUntil).Add(g.settle-g.interval))
}

// reopen gives the alerting rules of a group that this engine takes over the times that were open when it last ran.
func (g *group) reopen(ranUntil time.Time) {
	arrears := g.ruler.arrears.current()
	for _, r := range g.rules {
		if r.alerting == nil {
			continue
		}
		open := g.openIfRunUntil(r, ranUntil)
		if judged := arrears[r.spec.id]; judged.IsBehind {
			open = earlier(open, time.UnixMilli(judged.Open))
		}
		r.alerting.setOpen(open)
	}
}

// noteArrears adds this engine's rules that are behind, or will be at the next tick, or have caught up.
func (r *Ruler) noteArrears(clock time.Time) {
	known, news := r.arrears.current(), Arrears{}
	for _, g := range r.running {
		for _, rule := range g.rules {
			if rule.alerting == nil || g.key == builtInKey {
				continue
			}
			open := later(rule.alerting.sharedOpen(), clock.Add(-restoreWithin))
			isBehind := open.Before(g.openIfRunUntil(rule, clock.Add(tick)))
			if isBehind || known[rule.spec.id].IsBehind {
				news[rule.spec.id] = Judged{Open: open.UnixMilli(), IsBehind: isBehind}
			}
		}
	}
	r.arrears.add(news, clock)
}
