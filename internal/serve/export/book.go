package export

import (
	"cmp"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// bookSeries is about the most series that the book lists one by one. It is written whole whenever it has changed.
const bookSeries = 100_000

// book has all debts. One goroutine at a time uses an account, and the methods that visit all accounts run beside no read.
type book struct {
	to        *receiver
	maxSeries int64

	mu       sync.Mutex
	accounts map[plan.Source]*account
	// series counts the debts of series.
	series atomic.Int64
	// fullSince is zero while there is room. letOneAt is when a source was last sent without any.
	fullSince, letOneAt time.Time

	unsaved atomic.Bool
	// saved is what the file says of the receiver. hasNotice and hasHeld tell what heldFile has, if it exists.
	saved              receiverFacts
	hasNotice, hasHeld bool
}

// account has the debts of one source.
type account struct {
	book   *book
	source plan.Source
	log    int
	// unread has times at which any series may have samples that the ledger lacks. They hold nothing up.
	unread pane.Spans
	// reach is how many milliseconds the next read of times that lie behind covers.
	reach int64
	// series has the debts that refusals have made, and replicas those of HA replicas that the receiver has not elected.
	series   map[seriesHash]*seriesDebt
	replicas map[origin]*debt
	// answer is the receiver's last refusal of this source's samples.
	answer answer
	// nextRead keeps a source whose unread times cannot be sent from holding up the others'.
	nextRead time.Time
}

func newBook(to *receiver, maxSeries int64) *book {
	return &book{to: to, maxSeries: cmp.Or(maxSeries, bookSeries), accounts: map[plan.Source]*account{}}
}

// of opens an account if the source has none.
func (b *book) of(source plan.Source, log int) *account {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.accounts[source] == nil {
		b.accounts[source] = &account{
			book: b, source: source, log: log, reach: stretchLength.Milliseconds(),
			series: map[seriesHash]*seriesDebt{}, replicas: map[origin]*debt{},
		}
	}
	return b.accounts[source]
}

func (a *account) changed() { a.book.unsaved.Store(true) }

// oweSeries adds samples of one series, which are in order.
func (a *account) oweSeries(one series.Series) {
	d := a.debtOf(one.Labels)
	waited := d.waits(a.book.to)
	d.add(spansOf(one.Samples))
	if !waited && d.waits(a.book.to) {
		d.beginWait(a.book.to)
		d.resetSteps()
	}
	a.changed()
}

func (a *account) debtOf(name labels.Labels) *seriesDebt {
	hash := labels.StableHash(name)
	if a.series[hash] == nil {
		a.series[hash] = &seriesDebt{labels: name.Copy(), hash: hash, taken: never, stepped: never, stride: 1}
		a.book.series.Add(1)
	}
	return a.series[hash]
}

// oweUnread adds times of all the source's series.
func (a *account) oweUnread(times pane.Spans) {
	if len(times) > 0 {
		a.unread = a.unread.Union(times).Coarsen(0, maxSpans)
		a.changed()
	}
}

// subtract takes times from all debts of an account.
func (a *account) subtract(times pane.Spans) (found bool) {
	cut := func(from *pane.Spans) {
		found = found || len(from.Intersect(times)) > 0
		*from = from.Subtract(times)
	}
	cut(&a.unread)
	for _, d := range a.series {
		cut(&d.Times)
	}
	for _, d := range a.replicas {
		cut(&d.Times)
	}
	if found {
		a.changed()
	}
	return found
}

// tidy drops the debts that are paid, ends the waits that are over, and notes which have a witness.
func (b *book) tidy() {
	for source, a := range b.accounts {
		for hash, d := range a.series {
			if len(d.Times) == 0 {
				delete(a.series, hash)
				b.series.Add(-1)
			}
			if !d.waits(b.to) {
				d.endWait()
			}
			if d.noteWitness(b.to) {
				a.changed()
			}
		}
		maps.DeleteFunc(a.replicas, func(_ origin, d *debt) bool { return len(d.Times) == 0 })
		for _, d := range a.replicas {
			if d.noteWitness(b.to) {
				a.changed()
			}
		}
		if len(a.unread) == 0 && len(a.series) == 0 && len(a.replicas) == 0 {
			delete(b.accounts, source)
		}
	}
}

func (b *book) full() bool { return b.series.Load() >= b.maxSeries }

// holdsBack reports whether samples of some time must wait for debts.
func (b *book) holdsBack(t int64, spent bool) bool {
	for _, a := range b.accounts {
		for _, d := range a.series {
			if d.wouldHarm(d.unstepped(b.to), t) && !d.mayBePassed(b.to, spent) {
				return true
			}
		}
		for _, d := range a.replicas {
			if d.wouldHarm(d.Times.Subtract(upTo(b.to.boundary())), t) && !d.mayBePassed(b.to, spent) {
				return true
			}
		}
	}
	return false
}

// makeRoom turns debts of series into unread times of their sources, until a tenth of a full book is free.
// That costs a series its place in the order, so it spares those that the receiver has taken before and may yet take.
func (b *book) makeRoom(known *standings, spent bool) {
	if b.full() {
		b.merge(func(d *seriesDebt) bool { return !d.waits(b.to) })
		b.merge(func(d *seriesDebt) bool { return known.of(d.labels, d.hash) != proven })
		b.merge(func(d *seriesDebt) bool { return d.isSingledOut(b.to, spent) })
	}
	if !b.full() {
		b.fullSince = time.Time{}
	}
}

// letsOneMore reports whether a full book takes one more source's debts. Only a take can show that the receiver is not down,
// so sources go on one at a time, ever more rarely.
func (b *book) letsOneMore() bool {
	if b.fullSince.IsZero() {
		b.fullSince = time.Now()
	}
	if time.Since(b.letOneAt) < max(pause, time.Since(b.fullSince)/4) {
		return false
	}
	b.letOneAt = time.Now()
	return true
}

func (b *book) merge(may func(*seriesDebt) bool) {
	for _, a := range b.accounts {
		for hash, d := range a.series {
			if b.series.Load() <= b.maxSeries*9/10 {
				return
			}
			if may(d) {
				a.oweUnread(d.Times)
				delete(a.series, hash)
				b.series.Add(-1)
			}
		}
	}
}
