package ruler

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
)

// catchUpFor is the longest that rules wait for senders' backlogs once the store is back.
const catchUpFor = 2 * time.Minute

var errWaiting = errors.New("rules wait for the raw store to answer, and then for senders to catch up")

// catchUp has rules wait after a break, until the hosts that were sending `up` before it have sent their backlogs.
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
	// last is the last break that has been judged.
	last aftermath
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

func (c *catchUp) lastBreak() aftermath {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.last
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
	began, ended, wasJudged, wasLacking, after := c.began, c.ended, c.judged, c.lacking, c.last
	c.mu.Unlock()
	if ended.IsZero() {
		return
	}
	var lacking, unheard bool
	var err error
	other, isOtherCaughtUp := r.anotherCaughtUp()
	switch {
	case wasJudged:
	case isOtherCaughtUp: // Rules ran meanwhile, so only the break that it knows of counts.
		after, err = r.findSenders(ctx, timeOf(other.BreakBegan), timeOf(other.BreakEnded))
	default:
		after, err = r.findSenders(ctx, later(began, r.othersRanUntil()), r.env.Now().Add(-time.Since(ended)))
	}
	if err == nil && !isOtherCaughtUp {
		lacking, unheard, err = r.judgeBacklogs(ctx, after, wasLacking)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil || !c.ended.Equal(ended) {
		return
	}
	c.judged, c.lacking, c.last = true, lacking, after
	// After a short break no host is overdue yet, so rules run, but they stop again if many then fall overdue.
	if !lacking && !unheard {
		c.ended = time.Time{}
	}
}

// findSenders finds those from before a break, unless that is long past.
func (r *Ruler) findSenders(ctx context.Context, began, ended time.Time) (aftermath, error) {
	after, now := aftermath{began: began, ended: ended}, r.env.Now()
	if began.Sub(now) >= leastJump {
		after.began = time.Time{}
	}
	if now.Sub(ended) >= catchUpFor {
		return after, nil
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	since := after.since().Add(-r.settings.QueryOffset)
	call, err := callRoll(ctx, r.env.Fleet, since, r.sealed())
	if err != nil {
		return after, err
	}
	after.scraped = sourcesOf(call.hosts)
	after.pushers, err = r.env.Fleet.Pushers(ctx, since.Add(-dialect.Lookback))
	for _, host := range call.unscraped {
		after.pushers = append(after.pushers, Pusher{Source: host.Source})
	}
	return after, err
}

// judgeBacklogs reports whether many of the hosts from before a break are missing, and whether many have not sent since it.
// Once rules wait, they also wait for the last few hosts while those may still be trying.
func (r *Ruler) judgeBacklogs(ctx context.Context, after aftermath, wasLacking bool) (lacking, unheard bool, _ error) {
	call, err := callRoll(ctx, r.env.Fleet, after.since().Add(-r.settings.QueryOffset), r.sealed())
	now := r.env.Now()
	back, mayRetry := call.at.Add(after.ended.Sub(now)), after.mayRetry(now)
	short := call.count(call.hosts, func(p pulse) bool {
		// A sender with several queues may deliver new samples first.
		return p.lacksBacklog(back, call.at) || mayRetry && p.resumed.After(after.began)
	})
	lacking = short.IsLarge() || wasLacking && mayRetry && short.Behind > 0
	return lacking, call.count(call.hosts, func(p pulse) bool { return !p.ended && p.last.Before(back) }).IsLarge(), err
}
