package export

import (
	"math"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// An owed sample either waits or lies behind.
//
// It lies behind if nothing that is sent can harm it further: the receiver has taken a later sample of its series, or one of
// any series that is over receiverWindow later. Such samples hold nothing up, and are offered when there is time.
//
// While a series has a sample that waits, its newer ones are owed too, and the export goes at most maxLead ahead of it.
// A refusal alone does not end that, since it may be an outage, after which the samples must arrive in order.
// It ends once the receiver has taken another sample, and has then gone on refusing this one for the patience.

const (
	// receiverWindow is how far Prometheus and its kin let a sample lie behind their newest.
	receiverWindow = time.Hour
	// maxLead is how far the export goes ahead of a sample that waits.
	maxLead = receiverWindow / 2
	// patience is the longest refusal of only some requests that costs no sample its place in the order.
	patience = 5 * time.Minute
	// maxSpans is how many spans a debt has. Joining two only has the ledger leave out more.
	maxSpans = 64
	// never is before all times, with room to subtract.
	never = math.MinInt64 / 2
)

// debt is the times at which the receiver may lack some samples, and what is known of the wait for them.
type debt struct {
	Times pane.Spans
	// Since is when the wait began, and Witnessed when the receiver was first seen to have taken a sample after that.
	// Both are Unix milliseconds, or 0.
	Since, Witnessed int64
	// Reached is the time of the newest sample that the receiver had taken when the wait began.
	Reached int64

	// began and tried are the tickets at the wait's start, and at the end of the last try.
	began, tried ticket
	// triedAt is zero until the samples that wait have been refused in a request of their own.
	triedAt time.Time
	nextTry time.Time
}

// seriesDebt is the debt of one series.
type seriesDebt struct {
	debt
	labels labels.Labels
	hash   seriesHash
	// taken is the time of the series' newest sample that the receiver is known to have.
	taken int64
	// stepped is the time up to which the samples that wait were each refused alone, and hold nothing up.
	stepped int64
	// stride is how many samples in a row the next try may step over.
	stride int
	// retries counts the tries of the samples that lie behind, and nextRetry is when the next is due.
	retries   int
	nextRetry time.Time
}

func (d *debt) add(times pane.Spans) {
	d.Times = d.Times.Union(times).Coarsen(stretchLength.Milliseconds(), maxSpans)
}

// beginWait forgets all that is known of an earlier one.
func (d *debt) beginWait(to *receiver) {
	*d = debt{Times: d.Times, Since: time.Now().UnixMilli(), Reached: to.newest(), began: to.now()}
}

func (d *debt) endWait() { *d = debt{Times: d.Times} }

func (d *debt) waited() time.Duration { return time.Since(time.UnixMilli(d.Since)) }

func (d *debt) noteWitness(to *receiver) bool {
	if d.Since == 0 || d.Witnessed != 0 || !to.tookSince(d.began) {
		return false
	}
	d.Witnessed = time.Now().UnixMilli()
	return true
}

// isRipe reports whether the patience has passed since the receiver took another sample.
func (d *debt) isRipe() bool {
	return d.Witnessed != 0 && time.Since(time.UnixMilli(d.Witnessed)) >= patience
}

// noteTry spaces the tries of a long wait out.
func (d *debt) noteTry(to *receiver) {
	d.tried = to.now()
	d.triedAt = time.Now()
	d.postpone()
}

func (d *debt) postpone() { d.nextTry = time.Now().Add(min(max(pause, d.waited()/4), time.Minute)) }

// isFresh reports whether the samples were only ever refused along with others.
func (d *debt) isFresh() bool { return d.triedAt.IsZero() }

// isDue reports whether to try the samples that wait. Those that hold the export up are tried after each take.
func (d *debt) isDue(to *receiver, holdsUp bool) bool {
	return !time.Now().Before(d.nextTry) || holdsUp && !d.isFresh() && to.tookSince(d.tried)
}

// isSingledOut reports whether the receiver refuses these samples while it takes others. With the budget spent, that needs no new try.
func (d *debt) isSingledOut(to *receiver, spent bool) bool {
	return d.Witnessed != 0 && (spent || !d.isFresh() && !to.tookSince(d.tried))
}

// mayBePassed reports whether the export may go on, however far.
func (d *debt) mayBePassed(to *receiver, spent bool) bool {
	return d.isRipe() && d.isSingledOut(to, spent)
}

// wouldHarm reports whether samples of some time lie too far ahead of those that wait.
// A late sample gets at least two stretches more than had been sent, or no take could ever witness its refusal.
func (d *debt) wouldHarm(waiting pane.Spans, t int64) bool {
	return len(waiting) > 0 && t > max(waiting[0].From+maxLead.Milliseconds(), d.Reached+2*stretchLength.Milliseconds())
}

// boundary is the time up to which the series' samples lie behind.
func (d *seriesDebt) boundary(to *receiver) int64 { return max(d.taken, to.boundary()) }

func (d *seriesDebt) waits(to *receiver) bool {
	return len(d.Times) > 0 && d.Times.Hull().To > d.boundary(to)
}

func (d *seriesDebt) behind(to *receiver) pane.Spans { return d.Times.Intersect(upTo(d.boundary(to))) }

// unstepped returns the times that wait, and that no try has stepped over.
func (d *seriesDebt) unstepped(to *receiver) pane.Spans {
	return d.Times.Subtract(upTo(max(d.boundary(to), d.stepped)))
}

// toTry returns the times that a try begins with. It goes back over the last maxLead of steps, so that they arrive in order
// if the receiver has relented.
func (d *seriesDebt) toTry(to *receiver) pane.Spans {
	return d.Times.Subtract(upTo(max(d.boundary(to), min(d.stepped, to.newest()-maxLead.Milliseconds()))))
}

// stepUnoffered is for a budget that is too small to offer each sample alone. A series that goes on being refused
// then stays maxLead behind. Otherwise it would fall back to the edge of the receiver's window, and its sound samples past it.
func (d *seriesDebt) stepUnoffered(to *receiver) {
	if d.isRipe() && !d.isFresh() && to.tookSince(d.tried) {
		d.stepped = max(d.stepped, to.newest()-maxLead.Milliseconds())
	}
}

func (d *seriesDebt) resetSteps() {
	d.stepped = never
	d.stride = 1
}

func upTo(t int64) pane.Spans { return pane.Spans{{From: math.MinInt64, To: t}} }

// spansOf covers some samples, which are in order.
func spansOf(samples []series.Sample) (times pane.Spans) {
	for _, s := range samples {
		if last := len(times) - 1; last >= 0 && s.T-times[last].To <= stretchLength.Milliseconds() {
			times[last].To = s.T
		} else {
			times = append(times, pane.Span{From: s.T, To: s.T})
		}
	}
	return times
}
