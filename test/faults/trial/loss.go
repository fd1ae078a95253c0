package trial

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/test/fleet/check"
)

// GapHold is the least time after a gap for which engines refuse the requests that reach it, unless they are for drawing.
const GapHold = 2 * time.Minute

// storeNoticedWithin is how long an engine may take to notice that the store is back.
const storeNoticedWithin = 10 * time.Second

// loss is one time that the store goes back. Answers may warn of its gaps, and of no other.
type loss struct {
	// saved is the moment that the store goes back to.
	saved time.Time
	// whole is when the store was seen to have every sample again, and cleared when no engine warned any more. Each is zero until then.
	whole, cleared time.Time
	gaps           []objectlog.Gap
	// mendedIn runs from the return of the store and of every agent to whole.
	mendedIn time.Duration
}

// ExpectLoss notes that the store will go back to a backup or a snapshot that has not been begun yet.
func (d *Diary) ExpectLoss() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.losses = append(d.losses, &loss{saved: time.Now()})
}

// ExpectSameLoss notes that the store will go back to the backup of the last loss again.
func (d *Diary) ExpectSameLoss() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.losses = append(d.losses, &loss{saved: d.losses[len(d.losses)-1].saved})
}

// NoteStoreBack notes that every log answers again after a loss. Soon after, the faults that are under way
// excuse only the refusals that the guarantees allow: those for an unmended gap, and for overload.
func (d *Diary) NoteStoreBack() {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	for _, x := range d.excuses {
		if x.to.After(now) && x.storeBack.IsZero() {
			x.storeBack = now
		}
	}
}

// letsRefuse reports whether a fault that has every engine without the store excuses one refusal.
func (d *Diary) letsRefuse(x *Excuse, r *check.Result) bool {
	if x.storeBack.IsZero() || r.Sent < x.storeBack.Add(storeNoticedWithin).UnixMicro() {
		return true
	}
	refusal := r.Envelope.Error
	l, _ := d.lossOf(r, refusal)
	return l != nil && !r.Draw || strings.Contains(refusal, " is overloaded: ") || catchingUp.MatchString(refusal)
}

// NoteWhole notes that the store has just been seen with every sample again, having been back since a time. It reports whether that is news.
func (d *Diary) NoteWhole(back time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	l := d.losses[len(d.losses)-1]
	if !l.whole.IsZero() {
		return false
	}
	l.whole, l.mendedIn = time.Now(), time.Since(back)
	return true
}

// NoteCleared notes the gaps that the newest loss made, once no engine warns of them.
func (d *Diary) NoteCleared(gaps []objectlog.Gap) {
	d.mu.Lock()
	defer d.mu.Unlock()
	l := d.losses[len(d.losses)-1]
	l.cleared, l.gaps = time.Now(), gaps
}

// safeBefore returns a moment such that the store has every write acknowledged before it, and will keep them.
func (d *Diary) safeBefore() time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, l := range d.losses {
		if l.whole.IsZero() {
			return l.saved
		}
	}
	return time.Now()
}

func (d *Diary) mendingTimes() (times []time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, l := range d.losses {
		if !l.whole.IsZero() {
			times = append(times, l.mendedIn.Round(time.Second))
		}
	}
	return times
}

var gapWarning = regexp.MustCompile(`the raw store may lack samples .*\(gap (\S+) of log`)

// WarnsOfGap reports whether a warning is that of a gap.
func WarnsOfGap(warning string) bool { return gapWarning.MatchString(warning) }

// lossOf returns the loss and the gap that explain a warning or a refusal, or nil.
// A loss that was never cleared has ended its test. Its gaps are unknown, so it explains any.
func (d *Diary) lossOf(r *check.Result, warning string) (*loss, objectlog.Gap) {
	match := gapWarning.FindStringSubmatch(warning)
	for _, l := range d.losses {
		if match == nil || r.Ended < l.saved.UnixMicro() {
			continue
		}
		if l.cleared.IsZero() {
			return l, objectlog.Gap{}
		}
		i := slices.IndexFunc(l.gaps, func(gap objectlog.Gap) bool { return gap.ID == match[1] })
		if i >= 0 && r.Sent < l.cleared.UnixMicro() {
			return l, l.gaps[i]
		}
	}
	return nil, objectlog.Gap{}
}

// warningsOf is what an answer's warnings amount to.
type warningsOf struct {
	// hole says that it is for drawing, warns of a loss which had not been mended when it was read, and states an as_of from before that loss.
	// Only then may it lack acknowledged samples.
	hole bool
	// early says that a gap which it warns of should still have had it refused.
	early bool
	// falseGap says that it warns of a gap that no loss explains, and other that it warns of something else.
	falseGap, other bool
	// overdue is how many sources it says are overdue together.
	overdue int
	// unsure is set if it says that its counts may be too low, which takes a fault that stops rounds.
	unsure bool
}

const unsureWarning = "Terrace: sources_behind and sources_silent may be too low"

var overdueWarning = regexp.MustCompile(`^Terrace: (\d+) of (\d+) sources.* are overdue together`)

func (d *Diary) readWarnings(r *check.Result) (w warningsOf) {
	for _, text := range r.Envelope.Warnings {
		if match := overdueWarning.FindStringSubmatch(text); match != nil {
			sources, _ := strconv.Atoi(match[1]) // The pattern has only digits.
			of, _ := strconv.Atoi(match[2])
			w.overdue += sources
			w.other = w.other || sources < 10 || 10*sources <= of // So few are no outage.
			continue
		}
		if strings.HasPrefix(text, unsureWarning) {
			w.unsure = true
			continue
		}
		l, gap := d.lossOf(r, text)
		if l == nil {
			w.falseGap = w.falseGap || WarnsOfGap(text)
			w.other = w.other || !WarnsOfGap(text)
			continue
		}
		w.hole = w.hole || r.Draw && l.excuses(r, gap)
		isNew := r.Ended < time.UnixMilli(gap.Written).Add(GapHold-time.Second).UnixMicro()
		if !r.Draw && (isNew || check.WarnsOfUnmendedGap(text)) {
			w.early = true
		}
	}
	return w
}

// excuses reports whether an answer that warns of one of the loss's gaps may lack acknowledged samples.
func (l *loss) excuses(r *check.Result, gap objectlog.Gap) bool {
	t := r.Envelope.Terrace
	if t == nil || t.AsOf == nil {
		return false
	}
	stated := int64(*t.AsOf * 1e6)
	if gap.ID != "" && stated >= 1000*gap.Written {
		return false
	}
	return l.whole.IsZero() || max(stated, r.HeldTo()) < l.whole.UnixMicro()
}
