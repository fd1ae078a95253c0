package ruler

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// catchUpFor is the longest that rules wait for senders' backlogs once the store is back.
const catchUpFor = 2 * time.Minute

var errWaiting = errors.New("rules wait for the raw store to answer, and then for senders to catch up")

// catchUp has rules wait after a break, until the hosts that were sending before it have sent their backlogs.
// A break is an outage of the store, or any time in which this engine was not running, and so would not have seen one.
type catchUp struct {
	mu sync.Mutex
	// began is when rules last ran, in the cluster's time, or zero if that is unknown.
	began time.Time
	// ended is when the break did. It is zero once the hosts have been heard from, or catchUpFor has passed.
	ended time.Time
	// judged is set if the hosts have been looked at since, and lacking if many were overdue or the store is down.
	judged, lacking bool
	// lacked is when rules last waited for either.
	lacked time.Time
	// storeOutages counts those since rules last ran, and storeDown is set during one.
	storeOutages int
	storeDown    bool
}

// noteBreak says that a break has lasted until now.
func (c *catchUp) noteBreak(ranUntil time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended.IsZero() {
		c.began = ranUntil
	}
	c.ended, c.judged = time.Now(), false
}

// update reports whether rules must wait.
func (c *catchUp) update(storeDown bool) (waiting bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if storeDown && !c.storeDown {
		c.storeOutages++
	}
	c.storeDown, c.lacking = storeDown, c.lacking || storeDown
	if time.Since(c.ended) >= catchUpFor {
		c.ended, c.lacking = time.Time{}, false
	}
	if c.lacking {
		c.lacked = time.Now()
	}
	waiting = !c.ended.IsZero() && (c.lacking || !c.judged)
	if !waiting {
		c.storeOutages = 0
	}
	return waiting
}

func (c *catchUp) isOver() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.ended.IsZero()
}

// wasLately reports whether rules have waited so lately that the last hosts may still be catching up.
func (c *catchUp) wasLately() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.lacked) < holdAfter
}

// storeFlaps reports whether the store has failed again before rules could run.
func (c *catchUp) storeFlaps() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.storeOutages > 1
}

// checkBacklogs looks at the hosts, if there has been a break.
func (r *Ruler) checkBacklogs(ctx context.Context) {
	c := &r.catchUp
	c.mu.Lock()
	began, ended, wasLacking := c.began, c.ended, c.lacking
	c.mu.Unlock()
	if ended.IsZero() {
		return
	}
	lacking, unheard, err := r.judgeBacklogs(ctx, began, ended, wasLacking)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil || !c.ended.Equal(ended) {
		return
	}
	c.judged, c.lacking = true, lacking
	// After a short break no host is overdue yet, so rules run, but they stop again if many then fall overdue.
	if !lacking && !unheard {
		c.ended = time.Time{}
	}
}

// judgeBacklogs reports whether many of the hosts from before a break are missing, and whether many have not sent since it.
// Once rules wait, they also wait for the last few hosts while those may still be trying.
func (r *Ruler) judgeBacklogs(ctx context.Context, began, ended time.Time, wasLacking bool) (lacking, unheard bool, _ error) {
	if r.anotherIsCaughtUp() {
		return false, false, nil
	}
	now := r.env.Now()
	began = later(began, r.othersRanUntil())
	isBeganKnown := !began.IsZero() && !began.After(now.Add(time.Minute))
	if !isBeganKnown {
		began = now.Add(-restoreWithin)
	}
	call, err := callRoll(ctx, r.env.Fleet, r.readAnyPulses, began.Add(-r.settings.QueryOffset), r.sealed())
	back := r.sealed().Add(-time.Since(ended))
	isUnheard := func(p pulse) bool { return !p.ended && p.last.Before(back) }
	// A sender with several queues may deliver new samples first. Its pauses double, so each queue tries again
	// within about as long as the break lasted.
	mayRetry := isBeganKnown && time.Since(ended) < now.Add(-time.Since(ended)).Sub(began)+overdueGrace
	// Nothing marks the end of a host that pushes. Once it has had time to retry, and others get through, it may just have finished.
	isAnyHeard := slices.ContainsFunc(call.hosts, func(h Host) bool { return !call.pulses[h.Source].last.Before(back) })
	if !mayRetry && isAnyHeard {
		call.hosts = slices.DeleteFunc(call.hosts, call.isPusher)
	}
	short := call.count(call.hosts, func(p pulse) bool {
		return call.isMissing(p) || isUnheard(p) && call.isLate(p) || mayRetry && p.resumed.After(began)
	})
	lacking = short.IsLarge() || wasLacking && mayRetry && short.Behind > 0
	return lacking, call.count(call.hosts, isUnheard).IsLarge(), err
}
