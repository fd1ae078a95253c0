package rules

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
)

// The owners' installs are the truth, and this file derives from them what each plan should have.
//
//  1. A query leaves the small plan only when every generation of the large one has its need, and one of them is complete.
//  2. A staged generation is replaced by an install only if nothing that it adds is still wanted, or a slow edit has been set aside.
//  3. The active generations of all tracks fit in the room for one, so each track can roll out at any time.
//
// journal/decisions/small-and-large-plans.md has the reasons for the numbers.

const (
	// Each edit builds all queries while there are only fewQueries. A plan of more leaves editRoom to the small one.
	fewQueries, editRoom = 128, 1.0 / 16
	// maxSmallNeeds bounds the small plan. Its last quarter is for edits of up to slightEdit needs.
	maxSmallNeeds, slightEdit = 512, 8
	// smallRoom and autoRoom are the most that those plans take of the room for one generation.
	smallRoom, autoRoom = 1.0 / 8, 1.0 / 16
	// foldAfter is the longest that an edit stays out of the large plan.
	foldAfter = time.Hour
)

func contains(sorted []planner.Need, need planner.Need) bool {
	_, found := slices.BinarySearch(sorted, need)
	return found
}

// has reports whether g serves a need as planned. g may be nil.
func (g *Installed) has(need Need) bool {
	return g != nil && (contains(g.Needs, need.Digest) || slices.Contains(need.Within, g.Plan.ID))
}

// rollout has the records of a track's generations, each of which may be nil.
type rollout struct{ whole, active, newest *Installed }

func (s *State) rollout(track plan.Track) rollout {
	r := s.Catalog().Rollout(track)
	return rollout{s.Installed(r.Whole()), s.Installed(r.Active), s.Installed(r.Newest())}
}

// serves reports whether the track serves a need at every step, and will go on doing so.
func (r rollout) serves(need Need) bool {
	return r.whole.has(need) && r.active.has(need) && r.newest.has(need)
}

// wantedNeeds returns those of all owners, sorted.
func (s *State) wantedNeeds() (needs []planner.Need) {
	for _, o := range s.Catalog().Owners {
		for _, need := range s.Wanted(o.Install.ID).Needs {
			needs = append(needs, need.Digest)
		}
	}
	return sortedSet(needs)
}

// through returns the number of the last install that g was planned from. g may be nil.
func (g *Installed) through() uint64 {
	if g == nil {
		return 0
	}
	return g.Through
}

// review brings up to date what the catalog says of how far the installs are served.
func (c *Change) review() {
	catalog := &c.head.Catalog
	large, small := c.rollout(plan.Large), c.rollout(plan.Small)
	catalog.Unserved = 0
	await := func(install uint64) { catalog.Unserved = min(cmp.Or(catalog.Unserved, install), install) }
	anyLost := false
	for i := range catalog.Owners {
		o := &catalog.Owners[i]
		w := c.Wanted(o.Install.ID)
		if w.Fold > large.whole.through() {
			await(large.whole.through() + 1)
		}
		active := w.Fold <= large.active.through()
		for _, need := range w.Needs {
			active = active && (large.active.has(need) || small.active.has(need))
			if !large.serves(need) && !small.serves(need) {
				await(need.Since)
			}
		}
		for _, id := range c.unreached(*o) {
			if !o.Active && c.isReached(o.Name, id, large, small, active) {
				o.Reached = id
			}
		}
		o.Active, o.Unfit = o.Active || active, o.Unfit && !active
		anyLost = anyLost || o.Lost.ID != 0
	}
	for _, g := range catalog.Generations {
		if g.Number == catalog.Restage || g.Building() && g.Track != plan.Auto && c.Installed(g.Number).Mends {
			await(1)
		}
	}
	if !anyLost {
		catalog.Lost = 0
	}
}

// isReached reports whether an install that a later one has overtaken is active. If the later one is active too,
// only a generation that was made from this very install counts.
func (s *State) isReached(owner string, id uint64, large, small rollout, laterIsActive bool) bool {
	w := s.Wanted(id)
	lacked := func(need Need) bool { return !large.active.has(need) && !small.active.has(need) }
	if slices.ContainsFunc(w.Needs, lacked) {
		return false
	}
	madeFrom := func(g *Installed) bool { return g != nil && g.Installs[owner] == id }
	return madeFrom(large.active) || madeFrom(small.active) || !laterIsActive && w.Fold <= large.active.through()
}

// Intent returns what a generation of the large plan is made from: the queries of all owners.
func (s *State) Intent() Intent { return s.intentOf(s.wantedNeeds()) }

// intentOf returns that of the queries with some needs. Their names get their owners' in front.
func (s *State) intentOf(needs []planner.Need) Intent {
	scope := Scope{Needs: needs, Installs: map[string]uint64{}, Through: s.Catalog().Installs}
	var lists [][]plan.Query
	for _, o := range s.Catalog().Owners {
		w := s.Wanted(o.Install.ID)
		queries := planner.Select(w.Queries, func(i int) bool { return contains(needs, w.Needs[i].Digest) })
		for i := range queries {
			queries[i].Name = plannedName(o.Name, queries[i].Name)
		}
		lists = append(lists, queries)
		scope.Installs[o.Name] = o.Install.ID
	}
	return Intent{Scope: scope, Queries: planner.Join(lists...)}
}

// Inherit takes over what an earlier generation, which may be nil, has learnt of the same queries.
func (in *Intent) Inherit(from *Installed) {
	in.Grown = map[int]Growth{}
	if from == nil || len(from.Grown) == 0 {
		return
	}
	earlier, learnt := planner.Needs(from.Queries), map[planner.Need]Growth{}
	for i, growth := range from.Grown {
		learnt[earlier[i]] = growth
	}
	for i, need := range planner.Needs(in.Queries) {
		growth, grown := learnt[need]
		if grown && in.Queries[i].CopyOf == 0 {
			in.Grown[i] = growth
		}
	}
}

// HasDemoted reports whether some query is served from raw because it fits nowhere.
func (in *Intent) HasDemoted() bool {
	for _, growth := range in.Grown {
		if growth.Raw != "" {
			return true
		}
	}
	return false
}

// Taken returns the part of the room for one generation that a track's plan for so many queries must leave to the others.
func (s *State) Taken(track plan.Track, queries int) planner.Shares {
	large := s.rollout(plan.Large)
	active := cmp.Or(large.active, large.newest, &Installed{}).Use.All
	switch {
	case track == plan.Small: // A staged fold has the small plan's queries in place of it.
		return active.AtLeast(planner.Even(1 - smallRoom))
	case track == plan.Auto:
		installed := active.AtLeast(cmp.Or(large.newest, &Installed{}).Use.All).Plus(planner.Even(smallRoom))
		return installed.AtLeast(planner.Even(1 - autoRoom))
	case queries > fewQueries:
		return planner.Even(editRoom)
	}
	return planner.Shares{}
}

// Trial is a plan of all owners' queries that was made only to see that they fit. The zero value is none.
type Trial struct {
	// Large is the number of the large plan's newest generation at the time.
	Large uint64
	Needs []planner.Need
	Use   planner.Use
}

// FoldUse returns the most that a plan of all owners' queries would take, going by their sizes when they were planned.
// It counts from the large plan, or from a later trial that has all of that.
func (s *State) FoldUse(trial Trial) planner.Use {
	large := s.Newest(plan.Large)
	use := cmp.Or(large, &Installed{}).Use
	isUntried := func(need planner.Need) bool { return !contains(trial.Needs, need) }
	if large != nil && trial.Large == large.Plan.Generation && !slices.ContainsFunc(large.Needs, isUntried) {
		use = trial.Use
	} else {
		trial = Trial{}
	}
	for _, o := range s.Catalog().Owners {
		w := s.Wanted(o.Install.ID)
		if slices.ContainsFunc(w.Needs, func(need Need) bool { return !large.has(need) && isUntried(need.Digest) }) {
			use = use.Plus(w.Use)
		}
	}
	return use
}

// Unfolded returns the queries of an install that the large plan's newest generation lacks.
func (s *State) Unfolded(w *Wanted) []plan.Query {
	large := s.Newest(plan.Large)
	return planner.Select(w.Queries, func(i int) bool { return !large.has(w.Needs[i]) })
}

// Revives reports whether an install brings back a query that the large plan has, and that nobody wants.
// That query's room may have been promised to another since.
func (s *State) Revives(w *Wanted) bool {
	large, wanted := s.Newest(plan.Large), s.wantedNeeds()
	unwanted := func(need planner.Need) bool { return !contains(wanted, need) }
	if large == nil || !slices.ContainsFunc(large.Needs, unwanted) {
		return false
	}
	return slices.ContainsFunc(w.Needs, func(need Need) bool { return large.has(need) && unwanted(need.Digest) })
}

// AbortNeedsRoom reports whether an owner's abort would bring back a query whose room another owner may have been given since.
func (s *State) AbortNeedsRoom(name string) bool {
	owner, wanted := s.Catalog().Owner(name), s.wantedNeeds()
	if owner.Active || owner.Install.Number == s.Catalog().Installs {
		return false
	}
	return slices.ContainsFunc(s.Wanted(s.before(owner)).Needs, func(need Need) bool { return !contains(wanted, need.Digest) })
}

// addition is the needs of one owner that the small plan should have, and lacks.
type addition struct {
	owner plan.Owner
	needs []planner.Need
	// use is what they would add to the small plan's.
	use planner.Shares
}

// SmallPlan is what the small plan should have.
type SmallPlan struct {
	Needs []planner.Need
	// Joining are the owners whose queries that adds. Those of LeftOut have no room, and wait for a fold.
	Joining, LeftOut []plan.Owner
}

// SmallPlan keeps what the small plan has and the large one does not serve, and adds what else there is room for, the least first.
func (s *State) SmallPlan() (p SmallPlan) {
	large, small := s.rollout(plan.Large), s.rollout(plan.Small)
	// What an install has put straight into the large plan is not built twice.
	listed, _ := s.Catalog().Numbered(s.Catalog().Rollout(plan.Large).Newest())
	direct := listed.Owner != "" || large.whole == nil
	taken := s.Taken(plan.Small, 0)
	var additions []addition
	for _, o := range s.Catalog().Owners {
		w := s.Wanted(o.Install.ID)
		a, kept := addition{owner: o, use: w.Use.All}, len(p.Needs)
		for _, need := range w.Needs {
			switch {
			case large.serves(need):
			case o.Unfit && small.stages(need): // It has been set aside.
				a.needs = append(a.needs, need.Digest)
			case small.newest.has(need):
				p.Needs = append(p.Needs, need.Digest)
			case !direct || !large.newest.has(need):
				a.needs = append(a.needs, need.Digest)
			}
		}
		if len(a.needs) > 0 {
			additions = append(additions, a)
		} else if len(p.Needs) > kept {
			taken = taken.Plus(a.use)
		}
	}
	for i := range additions {
		additions[i].needs = sortedSet(additions[i].needs)
	}
	p.Needs = sortedSet(p.Needs)
	slices.SortStableFunc(additions, func(a, b addition) int { return len(a.needs) - len(b.needs) })
	for _, a := range additions {
		// The sum of uses is only a bound, so a slight edit is tried whatever it says.
		count := len(p.Needs) + len(a.needs)
		fits := len(a.needs) <= slightEdit && count <= maxSmallNeeds || count <= maxSmallNeeds*3/4 && taken.Plus(a.use).Fit()
		if !fits || a.owner.Unfit {
			p.LeftOut = append(p.LeftOut, a.owner)
			continue
		}
		p.Needs = append(p.Needs, a.needs...)
		p.Joining = append(p.Joining, a.owner)
		taken = taken.Plus(a.use)
	}
	p.Needs = sortedSet(p.Needs)
	return p
}

// SmallIntent returns what a generation of the small plan is made from.
func (s *State) SmallIntent(p SmallPlan) Intent {
	intent, last := s.intentOf(p.Needs), s.Newest(plan.Small)
	intent.Rebuilt, intent.Base = len(p.Needs), s.Catalog().Rollout(plan.Large).Whole()
	if last != nil && last.Base == intent.Base {
		intent.Rebuilt += last.Rebuilt
	}
	intent.Inherit(last)
	return intent
}

// Cause returns that of a generation with the plan.
func (p SmallPlan) Cause() Cause {
	switch len(p.Joining) {
	case 0:
		return Cause{Reason: "some of its queries are folded or removed"}
	case 1:
		return Cause{Reason: "install", Owner: p.Joining[0].Name}
	}
	return Cause{Reason: fmt.Sprintf("installs of %d owners", len(p.Joining))}
}

// Dearest returns the owner whose last install takes most of some resource.
func (s *State) Dearest(owners []plan.Owner) plan.Owner {
	return slices.MaxFunc(owners, func(a, b plan.Owner) int {
		return cmp.Compare(s.Wanted(a.Install.ID).Use.All.Most(), s.Wanted(b.Install.ID).Use.All.Most())
	})
}

// MarkUnfit has an install wait for a fold, if it is still its owner's last.
func (c *Change) MarkUnfit(owner plan.Owner) {
	for i, listed := range c.Catalog().Owners {
		if listed.Install == owner.Install {
			c.head.Catalog.Owners[i].Unfit = true
		}
	}
}

// GenerationFor returns the newest generation that an owner's queries need, or 0 if some wait for one.
func (s *State) GenerationFor(owner string) uint64 {
	w := s.WantedBy(owner)
	large := s.rollout(plan.Large)
	small := s.Newest(plan.Small)
	if w.Fold > large.newest.through() {
		return 0
	}
	number := s.Basis(plan.Large).Active
	if number == 0 || w.Fold > large.active.through() {
		number = s.Basis(plan.Large).Staged
	}
	for _, need := range w.Needs {
		switch {
		case large.serves(need):
		case small.has(need):
			number = max(number, small.Plan.Generation)
		case large.newest.has(need):
			number = max(number, large.newest.Plan.Generation)
		default:
			return 0
		}
	}
	return number
}

// addsWanted reports whether a generation has a query that is wanted, and that another lacks. That may be nil.
func (s *State) addsWanted(g, other *Installed) bool {
	wanted := s.wantedNeeds()
	return slices.ContainsFunc(g.Needs, func(need planner.Need) bool { return contains(wanted, need) && !other.has(Need{Digest: need}) })
}

// MayStageSmall reports whether a new generation of the small plan would hold up no query that is being built.
func (s *State) MayStageSmall() bool {
	small := s.rollout(plan.Small)
	return small.newest == nil || !s.addsWanted(small.newest, small.whole) || s.hasSetAside()
}

// MayReplace reports whether an install of an owner may stage a generation of the large plan now. s includes that install.
func (s *State) MayReplace(owner string) bool {
	large := s.rollout(plan.Large)
	// A staged generation waits for a partial one. If that is another owner's, the small plan serves the install meanwhile.
	partial, isPartial := s.Catalog().Numbered(s.Catalog().Rollout(plan.Large).Partial)
	if isPartial && partial.Owner != owner && !s.IsAlone(owner) && s.addsWanted(large.active, large.whole) {
		return false
	}
	staged, found := s.Catalog().Numbered(s.Basis(plan.Large).Staged)
	return !found || (staged.Owner == owner || s.IsAlone(owner)) && !s.addsWanted(large.newest, large.active)
}

// drift counts the needs that are wanted, and those that the large plan lacks or has in vain.
func (s *State) drift() (wanted, changed int) {
	large, all := s.Newest(plan.Large), s.wantedNeeds()
	var lacking []planner.Need
	for _, o := range s.Catalog().Owners {
		for _, need := range s.Wanted(o.Install.ID).Needs {
			if !large.has(need) {
				lacking = append(lacking, need.Digest)
			}
		}
	}
	changed = len(sortedSet(lacking))
	for _, need := range cmp.Or(large, &Installed{}).Needs {
		if !contains(all, need) {
			changed++
		}
	}
	return len(all), changed
}

// FoldsAtOnce reports whether an install should plan all owners' queries, since a small plan would save little. s includes that install.
func (s *State) FoldsAtOnce(owner string, rebuild bool) bool {
	wanted, changed := s.drift()
	return wanted <= fewQueries || s.IsAlone(owner) && (rebuild || 4*changed >= wanted) || s.bringsMost(owner, wanted)
}

// bringsMost reports whether an owner's new needs are too many for the small plan, and are most of those that are wanted.
// To admit them by themselves would cost nearly as much as their fold, which would follow at once.
func (s *State) bringsMost(owner string, wanted int) bool {
	large := s.Newest(plan.Large)
	lacking := Wanted{Needs: slices.DeleteFunc(slices.Clone(s.WantedBy(owner).Needs), large.has)}
	brought := len(lacking.digests())
	return brought > maxSmallNeeds && 2*brought > wanted
}

// FoldDue says why the large plan should be made again from all owners' queries, if it should.
func (s *State) FoldDue(now int64) (reason string) {
	r, large := s.Catalog().Rollout(plan.Large), s.Newest(plan.Large)
	if r.Staged != 0 || s.Catalog().Restage != 0 {
		return ""
	}
	oldest := now
	for _, o := range s.Catalog().Owners {
		if s.Wanted(o.Install.ID).Fold > large.through() {
			return "install"
		}
		if o.Install.Number > large.through() {
			oldest = min(oldest, o.Install.Time)
		}
	}
	wanted, changed := s.drift()
	if changed == 0 || r.Partial != 0 {
		return ""
	}
	// Edits build the small plan again each time. Once that has cost as much as a fold, the fold pays.
	small := cmp.Or(s.Newest(plan.Small), &Installed{})
	pays := 4*changed >= wanted || small.Base == r.Active && small.Rebuilt >= wanted
	if pays || small.HasDemoted() || now-oldest >= foldAfter.Milliseconds() || len(s.SmallPlan().LeftOut) > 0 {
		return fmt.Sprintf("fold of %s", english.Plural(changed, "changed query", "changed queries"))
	}
	return ""
}
