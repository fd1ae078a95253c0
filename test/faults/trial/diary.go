package trial

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// Diary is what happened to a cluster, apart from the clients' own records. It is safe for concurrent use.
type Diary struct {
	mu      sync.Mutex
	excuses []*Excuse
	// calmSince is when the last fault was mended and terrace wait had returned.
	calmSince   time.Time
	losses      []*loss
	generations map[uint64]*generation
	restores    []*restore
	statuses    int
}

// restore has the generations of a catalog up to its loss.
type restore struct {
	until       time.Time
	generations map[uint64]*generation
}

type generation struct {
	aborted bool
	// auto says that it is of the plan for queries that are drawn again and again.
	auto bool
	// stagedUntil is a moment at which the controller still called the generation staged.
	stagedUntil time.Time
	// retiredBy is when a status first called the generation retired, or zero.
	retiredBy time.Time
}

// Excuse is one fault, and the engines that may fail or refuse while it lasts.
type Excuse struct {
	Fault string
	// Fail, Refuse and CutOff are base URLs. Those in CutOff miss some peers, which is no reason to refuse.
	Fail, Refuse, CutOff []string
	// Roles has the role of each of those nodes.
	Roles            []string
	AllEnginesRefuse bool
	// GraphsGoOn leaves planned graphs out of AllEnginesRefuse, since only the store is away.
	GraphsGoOn bool
	// NoSummaries says that no pane is built meanwhile.
	NoSummaries bool

	from, to time.Time
	// mending is when its victims began to be brought back, or zero.
	mending time.Time
	// storeBack is when the store served again after a loss, or zero. See NoteStoreBack.
	storeBack time.Time
}

// harms reports whether the fault has the node with a base URL among its victims.
func (x *Excuse) harms(url string) bool {
	return slices.Contains(slices.Concat(x.Fail, x.Refuse, x.CutOff), url)
}

// Begin notes the start of a fault. Call mended once its victims are ready again.
func (d *Diary) Begin(x Excuse) (mended func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	x.from, x.to = time.Now(), time.Now().Add(time.Hour)
	d.excuses = append(d.excuses, &x)
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		x.to = time.Now().Add(time.Second)
	}
}

// NoteMending notes that the victims of the faults under way are about to be brought back.
func (d *Diary) NoteMending() {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	for _, x := range d.excuses {
		if x.to.After(now) && x.mending.IsZero() {
			x.mending = now
		}
	}
}

// CatalogRestored notes that the catalog has gone back to a backup, in which a generation was the newest.
// The numbers after it will be given out again, so what was noted of them holds only until every engine has followed.
func (d *Diary) CatalogRestored(newest uint64) (followed func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	r := &restore{time.Now().Add(time.Hour), d.generations}
	d.restores = append(d.restores, r)
	d.generations = maps.Clone(d.generations)
	maps.DeleteFunc(d.generations, func(number uint64, _ *generation) bool { return number > newest })
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		r.until = time.Now()
	}
}

// generationAt returns what was noted of the generation that had a number at some Unix microsecond, or nil.
func (d *Diary) generationAt(number uint64, at int64) *generation {
	for _, r := range d.restores {
		if at < r.until.UnixMicro() {
			return r.generations[number]
		}
	}
	return d.generations[number]
}

// GenerationsBesideAuto counts the numbers after one generation and up to another, but for those that a status gave to the plan auto.
func (d *Diary) GenerationsBesideAuto(after, through uint64) (count int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for number := after + 1; number <= through; number++ {
		if g := d.generations[number]; g == nil || !g.auto {
			count++
		}
	}
	return count
}

// Calm notes that every planned query must from now on be served from summaries.
func (d *Diary) Calm() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.calmSince = time.Now()
}

// Faults returns the names of the faults so far.
func (d *Diary) Faults() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return names(d.excuses)
}

func names(excuses []*Excuse) (faults []string) {
	for _, x := range excuses {
		faults = append(faults, x.Fault)
	}
	return faults
}

// Statuses counts the statuses noted.
func (d *Diary) Statuses() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.statuses
}

// NoteStatus takes a status that was asked for at a time, and fails the test if a node is over its budget or its ceiling.
func (d *Diary) NoteStatus(t testing.TB, asked time.Time, status admin.Status) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.statuses++
	if d.generations == nil {
		d.generations = map[uint64]*generation{}
	}
	for _, g := range status.Generations {
		if d.generations[g.Number] == nil {
			d.generations[g.Number] = new(generation)
		}
		noted := d.generations[g.Number]
		noted.aborted = noted.aborted || g.State == plan.Aborted
		noted.auto = g.Track == plan.Auto
		if g.State == plan.Staged && asked.After(noted.stagedUntil) {
			noted.stagedUntil = asked
		}
		if g.State == plan.Retired && !g.Outgoing && noted.retiredBy.IsZero() {
			noted.retiredBy = time.Now()
		}
	}
	for _, tier := range status.Tiers {
		if tier.Budget > 0 && tier.Memory > tier.Budget {
			t.Errorf("a node is over its budget: %+v", tier)
		}
		if tier.Process.Ceiling > 0 && tier.Process.Used > tier.Process.Ceiling {
			t.Errorf("a node is over its ceiling: %+v", tier)
		}
	}
}

// Watch notes a status each second until ctx ends, from the engines of the moment in turn.
func (tr *Trial) Watch(ctx context.Context) {
	for i := 0; ctx.Err() == nil; i++ {
		urls := tr.Engines()
		asking, cancel := context.WithTimeout(ctx, time.Second)
		asked := time.Now()
		if status, err := (admin.Client{URL: urls[i%len(urls)]}).Status(asking); err == nil {
			tr.NoteStatus(tr.T, asked, status)
		}
		<-asking.Done()
		cancel()
	}
}

// mayHaveFailed reports whether a fault has let the node with a base URL fail at any moment since a time.
func (d *Diary) mayHaveFailed(url string, since time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.ContainsFunc(d.during(since.UnixMicro(), time.Now().UnixMicro()), func(x *Excuse) bool { return slices.Contains(x.Fail, url) })
}

// during returns the faults that overlap a span of Unix microseconds.
func (d *Diary) during(from, to int64) []*Excuse {
	return slices.DeleteFunc(slices.Clone(d.excuses), func(x *Excuse) bool { return to < x.from.UnixMicro() || from > x.to.UnixMicro() })
}
