package ruler

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
)

const (
	// catchUpFor is the longest that rules wait for senders' backlogs once the store is back.
	catchUpFor = 2 * time.Minute
	// trailFor is the longest that rules keep behind hosts which a slow store makes late. It bounds the reads for that.
	trailFor = 15 * time.Minute
	// trailBy is how late those hosts may be.
	trailBy = postponeFor - catchUpFor
)

var errWaiting = errors.New("rules wait for the raw store to answer, and then for senders to catch up")

// catchUp has rules wait after a break, until the hosts that were sending `up` before it have sent their backlogs.
// A break is an outage of the store, or any time in which this engine was not running, and so would not have seen one.
type catchUp struct {
	mu sync.Mutex
	// began is when rules last ran, in the cluster's time, or zero if that is unknown.
	began time.Time
	// ended is when the break did. It is zero once the hosts have been heard from, or the deadline has passed.
	ended, deadline time.Time
	// isLapse is set if the store failed too briefly to count as down.
	isLapse   bool
	delivered delivered
	// judged is set if the hosts have been looked at since, and lacking if many were overdue or the store is down.
	judged, lacking bool
	// lacked is when rules last waited for either.
	lacked time.Time
	// storeOutages counts those since rules last ran, and storeDown is set during one.
	storeOutages int
	storeDown    bool
	// last is the last break that has been judged. watched is that, or a later lapse.
	watched, last aftermath

	// reported belongs to checkBacklogs. It is the end of the last break after which it logged a failure.
	reported time.Time
}

// noteBreak says that a break has lasted until now.
func (c *catchUp) noteBreak(ranUntil time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended.IsZero() || c.isLapse {
		c.began = ranUntil
	}
	c.watchFor(catchUpFor)
	c.isLapse = false
}

// noteLapse says that the store has failed between two times, too briefly to count as down. Rules then only keep behind
// the hosts, by trailBy at most, and give up no time for them. They soon go on if the hosts cannot be read.
func (c *catchUp) noteLapse(began, ended time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case began.IsZero():
		return
	case c.ended.IsZero():
		c.watchFor(storeDownAfter)
		c.isLapse, c.delivered.isKept = true, true
	case c.isLapse && c.judged:
		c.ended, c.delivered.isTrailed = time.Now(), true
	default: // Rules are waiting already.
		return
	}
	c.watched = aftermath{began: began, ended: ended}
}

// watchFor begins to watch the hosts afresh. The caller holds the lock.
func (c *catchUp) watchFor(d time.Duration) {
	c.ended, c.deadline = time.Now(), time.Now().Add(d)
	c.judged, c.delivered = false, delivered{}
}

// update reports whether rules must wait.
func (c *catchUp) update(storeDown bool) (waiting bool, _ delivered) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if storeDown && !c.storeDown {
		c.storeOutages++
	}
	c.storeDown, c.lacking = storeDown, c.lacking || storeDown
	if !time.Now().Before(c.deadline) {
		c.ended, c.lacking, c.delivered.isTrailed = time.Time{}, false, false
	}
	if c.lacking {
		c.lacked = time.Now()
	}
	waiting = !c.ended.IsZero() && (c.lacking || !c.judged)
	if !waiting {
		c.storeOutages = 0
	}
	return waiting, c.delivered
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
	began, ended, isLapse, wasJudged, wasLacking, after := c.began, c.ended, c.isLapse, c.judged, c.lacking, c.watched
	c.mu.Unlock()
	if ended.IsZero() {
		return
	}
	var err error
	back := r.env.Now().Add(-time.Since(ended))
	other, isOtherCaughtUp := r.anotherCaughtUp()
	isOtherCaughtUp = isOtherCaughtUp && !isLapse // It may have said so before the lapse.
	switch {
	case wasJudged, isLapse:
	case isOtherCaughtUp: // Rules ran meanwhile, so only the break that it knows of counts.
		after, err = r.findSenders(ctx, timeOf(other.BreakBegan), timeOf(other.BreakEnded))
	default:
		after, err = r.findSenders(ctx, later(began, r.othersRanUntil()), back)
	}
	found := backlogs{delivered: delivered{isKept: other.BacklogsKept}}
	if err == nil && !isOtherCaughtUp {
		found, err = r.judgeBacklogs(ctx, after, isLapse, wasLacking)
	}
	switch {
	case err == nil:
		c.take(ended, after, found)
	case time.Since(ended) >= goneAfter && !c.reported.Equal(ended) && ctx.Err() == nil:
		c.reported = ended
		r.env.Log.Warn("cannot tell whether senders have caught up, so rules may wait for 2 minutes", "err", err)
	}
}

// take notes what was found after a break that ended at some time, unless there has been another since.
func (c *catchUp) take(ended time.Time, after aftermath, found backlogs) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.ended.Equal(ended) {
		return
	}
	c.judged, c.lacking, c.delivered, c.watched = true, found.lacking, found.delivered, after
	if !c.isLapse {
		c.last = after
	}
	c.deadline = later(c.deadline, ended.Add(catchUpFor))
	if found.delivered.isTrailed {
		c.deadline = earlier(time.Now().Add(catchUpFor), ended.Add(trailFor))
	}
	// After a short break no host is overdue yet, so rules run, but they stop again if many then fall overdue.
	if !found.lacking && !found.unheard && !found.delivered.isTrailed {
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

// backlogs is how the hosts from before a break stand.
type backlogs struct {
	// lacking is set if many are missing, and unheard if many have not sent since the break.
	lacking, unheard bool
	delivered        delivered
}

// judgeBacklogs reads that from the store. Once rules wait, they also wait for the last few hosts while those may still be trying.
func (r *Ruler) judgeBacklogs(ctx context.Context, after aftermath, isLapse, wasLacking bool) (found backlogs, _ error) {
	since := after.since().Add(-r.settings.QueryOffset)
	call, err := callRoll(ctx, r.env.Fleet, since, r.sealed())
	now := r.env.Now()
	back, mayRetry := call.at.Add(after.ended.Sub(now)), after.mayRetry(now)
	short := call.count(call.hosts, func(p pulse) bool {
		// A sender with several queues may deliver new samples first.
		return p.lacksBacklog(back, call.at) || mayRetry && p.resumed.After(after.began)
	})
	found.lacking = short.IsLarge() || wasLacking && mayRetry && short.Behind > 0
	isUnheard := func(p pulse) bool { return !p.ended && p.last.Before(back) }
	found.unheard = call.count(call.hosts, isUnheard).IsLarge()

	hasHole := func(p pulse) bool { return p.resumed.After(since) }
	unkept := call.count(call.hosts, func(p pulse) bool { return hasHole(p) || isUnheard(p) && call.isLate(p) })
	isSlow, patience := r.isStoreSlow(), time.Duration(0)
	switch {
	case mayRetry:
		patience = restoreWithin
	case isSlow:
		patience = trailBy
	}
	found.delivered = delivered{
		before: call.deliveredBefore(since, patience),
		isKept: 2*unkept.Behind <= unkept.Of && !call.count(call.hosts, hasHole).IsLarge(),
	}
	found.delivered.isTrailed = (isSlow || isLapse && (mayRetry || found.lacking)) && call.at.Sub(found.delivered.before) < trailBy
	if isLapse {
		found.lacking, found.delivered.isKept = false, true
	}
	return found, err
}

func (r *Ruler) isStoreSlow() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.storeSlow
}
