package export

import "time"

// walker decides how one try goes through the samples of a claim, and when the next is due.
type walker interface {
	// skip returns how many of the first samples are not for this try.
	skip() int
	// isSuspect reports whether the series was refused alone at its last try.
	isSuspect() bool
	// longestRun returns how many samples one request may have.
	longestRun() int
	noteTake()
	// step returns how many samples to pass over, now that the first was refused alone. With 0 the try has ended.
	step() int
	// noteEnd says that no sample is left to offer.
	noteEnd()
}

// strideGrowth and maxStride let a few tries get through a long run of refused samples.
const strideGrowth, maxStride = 8, 4096

// orderedWalker is for samples that wait. One that is taken makes those before it out of order, so a step needs a ripe debt,
// and a take since the series was last refused. That shows the refusal to be no outage.
type orderedWalker struct {
	*claim
	to *receiver
	// witnessed says that there was such a take.
	witnessed bool
	// isLone lets the try step without one, for one stretch. Unless a sample is then taken, the next try begins where this did.
	isLone    bool
	loneUntil int64
	// steps counts those since the last take. wasRefused says that the last answer was a refusal.
	steps      int
	wasRefused bool
}

func newOrderedWalker(c *claim, to *receiver, isLone bool) *orderedWalker {
	return &orderedWalker{claim: c, to: to, witnessed: !c.isFresh() && to.tookSince(c.tried), isLone: isLone, loneUntil: never}
}

func (w *orderedWalker) skip() int { return w.countUpTo(w.boundary(w.to)) }

func (w *orderedWalker) isSuspect() bool { return !w.isFresh() }

// longestRun is a stretch, so that a lone step gets past all that the receiver may have kept of a refused request.
func (w *orderedWalker) longestRun() int {
	return w.countUpTo(w.samples[0].T + stretchLength.Milliseconds())
}

func (w *orderedWalker) noteTake() {
	w.witnessed, w.isLone, w.wasRefused = true, false, false
	w.steps = 0
	w.stepped = never
	w.triedAt, w.nextTry = time.Time{}, time.Time{}
}

func (w *orderedWalker) step() int {
	first := w.samples[0].T
	w.wasRefused = true
	w.noteTry(w.to)
	switch {
	case first <= w.stepped:
		return w.countUpTo(w.stepped)
	case w.isLone:
		if w.loneUntil == never {
			w.loneUntil = first + stretchLength.Milliseconds()
		}
		if len(w.samples) > 1 && (w.samples[1].T <= w.loneUntil || w.steps == 0) {
			w.steps++
			return 1
		}
	case !w.witnessed || !w.isRipe():
	case w.steps < w.stride:
		w.steps++
		w.stepped = first
		return 1
	default:
		w.stride = min(w.stride*strideGrowth, maxStride)
		w.nextTry = time.Now().Add(pause)
	}
	return 0
}

func (w *orderedWalker) noteEnd() {
	if w.wasRefused {
		w.noteTry(w.to)
	}
}

// looseSteps is how many refused samples that lie behind one try passes over.
const looseSteps = 8

// looseWalker is for samples that lie behind, whose order no longer matters.
type looseWalker struct {
	*claim
	steps int
	// counted says that this try has had a refusal.
	counted bool
}

func (w *looseWalker) skip() int { return 0 }

func (w *looseWalker) isSuspect() bool { return w.retries > 0 }

func (w *looseWalker) longestRun() int { return len(w.samples) }

func (w *looseWalker) noteTake() { w.steps = 0 }

func (w *looseWalker) step() int {
	if !w.counted {
		w.counted = true
		w.retries++
		w.nextRetry = time.Now().Add(min(pause<<min(w.retries, 8), maxRetryPause))
	}
	w.steps++
	if w.steps > looseSteps {
		return 0
	}
	return 1
}

func (w *looseWalker) noteEnd() {
	if !w.counted && !w.crowdedOut {
		w.retries = 0
		w.nextRetry = time.Now()
	}
}
