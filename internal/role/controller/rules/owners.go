package rules

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

const (
	maxOwners = 2000
	// maxWantedBytes bounds the installs that owners have, or can return to.
	maxWantedBytes = keptBytes - 3*maxInstalledBytes
)

// NewWanted returns the record for an install of some queries.
func NewWanted(owned controlapi.Owned) Wanted {
	w := Wanted{Owned: owned}
	for _, need := range planner.Needs(owned.Queries) {
		w.Needs = append(w.Needs, Need{Digest: need})
	}
	return w
}

// SameNeeds reports whether two installs differ at most in the names and the order of their queries.
func (w *Wanted) SameNeeds(o *Wanted) bool { return slices.Equal(w.digests(), o.digests()) }

// sameEffect is SameNeeds for all that they hold.
func (w *Wanted) sameEffect(o *Wanted) bool {
	return w.SameNeeds(o) && encodeAlike(w.evaluatedGroups(), o.evaluatedGroups())
}

// evaluatedGroups returns the groups with their ids, and without where and in what order they were read.
func (w *Wanted) evaluatedGroups() (groups []plan.RuleGroup) {
	for _, group := range rulegroup.WithIDs(w.Groups) {
		group.File, group.Object = "", ""
		groups = append(groups, group)
	}
	slices.SortFunc(groups, func(a, b plan.RuleGroup) int {
		return cmp.Or(cmp.Compare(a.ID.File, b.ID.File), cmp.Compare(a.ID.Number, b.ID.Number), cmp.Compare(a.Text, b.Text))
	})
	return groups
}

func (w *Wanted) digests() []planner.Need {
	digests := make([]planner.Need, len(w.Needs))
	for i, need := range w.Needs {
		digests[i] = need.Digest
	}
	return sortedSet(digests)
}

func sortedSet(needs []planner.Need) []planner.Need {
	slices.Sort(needs)
	return slices.Compact(needs)
}

// Wanted returns the record of the install with an ID. It is empty if there is none.
func (s *State) Wanted(id uint64) *Wanted { return cmp.Or(s.installs[id].value, &Wanted{}) }

// WantedBy returns the record of an owner's last install.
func (s *State) WantedBy(owner string) *Wanted { return s.Wanted(s.Catalog().Owner(owner).Install.ID) }

// IsAlone reports whether no other owner has a query.
func (s *State) IsAlone(owner string) bool {
	return !slices.ContainsFunc(s.Catalog().Owners, func(o plan.Owner) bool { return o.Name != owner && len(s.Wanted(o.Install.ID).Queries) > 0 })
}

// Edit is an install that is about to be recorded.
type Edit struct {
	Owner string
	// ID is random.
	ID uint64
	// Wanted is from NewWanted, with its Use and the Within of its needs.
	Wanted
	// Folds asks for a new generation of the large plan.
	Folds bool
}

// Install replaces an owner's queries. One that changes nothing only ends the notice of a lost or rejected install.
func (c *Change) Install(e Edit) error {
	owner := c.Catalog().Owner(e.Owner)
	last, w := c.Wanted(owner.Install.ID), e.Wanted
	// The engines have been running the groups of a lost install, so a return from those is an edit.
	returns := owner.Lost.ID != 0 && !encodeAlike(c.Wanted(owner.Lost.ID).evaluatedGroups(), w.evaluatedGroups())
	if !e.Folds && !returns && owner.Install.ID != 0 && encodeAlike(last.Owned, w.Owned) {
		owner.Lost, owner.Rejected = plan.Install{}, ""
		return c.setOwner(owner)
	}
	return c.replace(owner, e)
}

// replace makes an edit that changes something.
func (c *Change) replace(owner plan.Owner, e Edit) error {
	last, w := c.Wanted(owner.Install.ID), e.Wanted
	w.Fold, w.Before = last.Fold, c.before(owner)
	if e.Folds {
		w.Fold = c.Catalog().Installs + 1
	}
	if owner.Active {
		w.Before = owner.Install.ID
	}
	w.Previous = c.previous(w.Before, &w)
	w.Overtaken = c.underWay(owner)
	w.Guessed = w.Guessed || last.Guessed && !owner.Active // Only its new queries may have been measured.
	return c.record(e.Owner, e.ID, w)
}

// before returns the ID of the install that an abort of an owner's last returns to: the newest earlier one that became active.
func (s *State) before(owner plan.Owner) uint64 {
	return cmp.Or(owner.Reached, s.Wanted(owner.Install.ID).Before)
}

// previous returns the ID of the install that a rollback of w returns to, given that which was active before it.
func (s *State) previous(before uint64, w *Wanted) uint64 {
	if s.Wanted(before).sameEffect(w) {
		return s.Wanted(before).Previous
	}
	return before
}

// underWay returns the IDs of an owner's installs that are not active, and may yet be, oldest first.
func (s *State) underWay(owner plan.Owner) (ids []uint64) {
	if owner.Active || owner.Install.ID == 0 {
		return nil
	}
	for _, id := range s.unreached(owner) {
		if s.generationWith(owner.Name, id).State == plan.Staged {
			ids = append(ids, id)
		}
	}
	return append(ids, owner.Install.ID)
}

// unreached returns those of the installs that an owner's last has overtaken which are newer than any active one.
func (s *State) unreached(owner plan.Owner) []uint64 {
	overtaken := s.Wanted(owner.Install.ID).Overtaken
	return overtaken[slices.Index(overtaken, owner.Reached)+1:]
}

// record makes w an owner's last install.
func (c *Change) record(name string, id uint64, w Wanted) error {
	if c.AwaitsEngines && len(w.Groups)+len(c.rightfulVersions(name)) > 0 {
		return ErrUndated
	}
	last := c.Catalog().Owner(name).Install
	c.head.Catalog.Installs++
	install := plan.Install{Number: c.Catalog().Installs, ID: id, Time: max(c.now, last.Time+1)}
	since := map[planner.Need]uint64{}
	for _, need := range c.Wanted(last.ID).Needs {
		since[need.Digest] = need.Since
	}
	w.Needs, w.History = slices.Clone(w.Needs), c.history()
	for i := range w.Needs {
		w.Needs[i].Since = cmp.Or(since[w.Needs[i].Digest], install.Number)
	}
	w.RuleVersions = rulegroup.Revise(c.rightfulVersions(name), w.Groups, c.now+c.EnginesAhead)
	markYields(w.RuleVersions, c.handedTo(name), w.ByTeam && w.RulesChecked)
	err := c.keepInstall(name, install, c.Wanted(last.ID), w)
	if wire.Is(err, wire.TooLarge) { // Earlier versions must not keep an install out. Their points then stay as they are.
		w.RuleVersions = rulegroup.Current(w.RuleVersions)
		err = c.keepInstall(name, install, c.Wanted(last.ID), w)
	}
	return err
}

func (c *Change) keepInstall(owner string, install plan.Install, last *Wanted, w Wanted) error {
	_, err := c.installs.put(install.ID, &w)
	if err != nil {
		return err
	}
	err = c.setOwner(plan.Owner{Name: owner, Install: install})
	if err != nil {
		return err
	}
	return c.checkTotals(last, &w)
}

// ruleVersions returns those of an owner that the engines have.
func (s *State) ruleVersions(name string) []plan.RuleVersion {
	owner := s.Catalog().Owner(name)
	install := cmp.Or(owner.Lost, owner.Install)
	w := s.Wanted(install.ID)
	if w.RuleVersions == nil {
		return rulegroup.Undrafted(w.Groups, install.Time)
	}
	return w.RuleVersions
}

// checkTotals lets an owner shrink whatever the others have.
func (c *Change) checkTotals(last, w *Wanted) error {
	var queries, bytes int
	for _, o := range c.Catalog().Owners {
		queries += len(c.Wanted(o.Install.ID).Queries)
	}
	for id := range c.ownersInstalls() {
		bytes += len(c.installs[id].encoded)
	}
	switch {
	case len(w.Queries) < len(last.Queries) && bytes <= maxWantedBytes+maxInstalledBytes:
	case queries > planner.MaxQueries:
		return wire.Errorf(wire.TooLarge, "all owners together would have %d queries; the limit, with all copies, is %d", queries, planner.MaxQueries)
	case bytes > maxWantedBytes:
		return wire.Errorf(wire.TooLarge, "all owners' queries, with those for a rollback, would take over %d MiB when compressed; install fewer", maxWantedBytes>>20)
	}
	return nil
}

// ownersInstalls returns the IDs of the installs that owners have, or can return to without naming a generation.
func (s *State) ownersInstalls() map[uint64]bool {
	ids := map[uint64]bool{}
	for _, o := range s.Catalog().Owners {
		w := s.Wanted(o.Install.ID)
		for _, id := range [...]uint64{o.Install.ID, o.Lost.ID, w.Before, w.Previous, s.Wanted(w.Before).Previous} {
			ids[id] = true
		}
		for _, id := range w.Overtaken {
			ids[id], ids[s.Wanted(id).Previous] = true, true
		}
	}
	return ids
}

// setOwner makes room for a new owner, if it must, by forgetting one that has no queries.
func (c *Change) setOwner(owner plan.Owner) error {
	owners := slices.DeleteFunc(c.head.Catalog.Owners, func(o plan.Owner) bool { return o.Name == owner.Name })
	if len(owners) >= maxOwners {
		i := slices.IndexFunc(owners, func(o plan.Owner) bool { return o.Lost.ID == 0 && c.Wanted(o.Install.ID).sameEffect(&Wanted{}) })
		if i < 0 {
			return wire.Errorf(wire.TooLarge, "%d owners have queries, which is the limit; install an empty file for one that is no longer needed", maxOwners)
		}
		owners = slices.Delete(owners, i, i+1)
	}
	i, _ := slices.BinarySearchFunc(owners, owner, func(a, b plan.Owner) int { return cmp.Compare(a.Name, b.Name) })
	c.head.Catalog.Owners = slices.Insert(owners, i, owner)
	return nil
}

// RollbackTo returns what an owner had when a generation was planned. For generation 0, it returns the owner's lost install,
// or else the last with other queries that became active.
func (s *State) RollbackTo(name string, generation uint64) (_ *Wanted, reason string, _ error) {
	owner := s.Catalog().Owner(name)
	last := s.Wanted(owner.Install.ID)
	previous := last.Previous
	if owner.Reached != 0 {
		previous = s.previous(owner.Reached, last)
	}
	id := cmp.Or(owner.Lost.ID, previous)
	_, listed := s.Catalog().Numbered(generation)
	g := s.Outline(generation)
	switch {
	case generation == 0 && id == 0:
		return nil, "", wire.Errorf(wire.Invalid, "the owner %q has had no other queries in an active generation; name a generation, or install", name)
	case generation == 0:
		generation = s.generationWith(name, id).Number
	case !listed:
		return nil, "", wire.Errorf(wire.Invalid, "generation %d is not in the catalog; terrace status lists those that are", generation)
	case g.Installs[name] == 0:
		return nil, "", wire.Errorf(wire.Invalid, "generation %d has no install of the owner %q", generation, name)
	default:
		id = g.Installs[name]
	}
	if generation == 0 {
		return s.Wanted(id), "rollback", nil
	}
	return s.Wanted(id), fmt.Sprintf("rollback to %d", generation), nil
}

// generationWith returns the newest that was planned while an install was its owner's last. It is zero if the catalog has none.
func (s *State) generationWith(owner string, id uint64) plan.Generation {
	for _, g := range slices.Backward(s.Catalog().Generations) {
		if s.Outline(g.Number).Installs[owner] == id {
			return g
		}
	}
	return plan.Generation{}
}

// Abort takes back an owner's installs that are not active yet, by an install with the given ID. It returns the generation that
// it gave up with them, or 0. Anyone who names a large generation that the controller has staged gives up just that.
// An owner who is alone need not name it.
//
// It fails if it would leave a named generation staged. The change must then be dropped.
func (c *Change) Abort(name string, named, id uint64) (uint64, error) {
	aborted, err := c.takeBack(name, named, id)
	if err != nil || named == 0 {
		return aborted, err
	}
	g, _ := c.Catalog().Numbered(named)
	if g.State != plan.Aborted {
		return 0, wire.Errorf(wire.Invalid, "an abort by the owner %q would not give up generation %d, so nothing was changed; "+
			"give that generation's owner with --owner, or leave the number out to take back this owner's install", name, named)
	}
	return named, nil
}

func (c *Change) takeBack(name string, named, id uint64) (aborted uint64, _ error) {
	owner := c.Catalog().Owner(name)
	staged, _ := c.Catalog().Numbered(c.Basis(plan.Large).Staged)
	if named != 0 && named == staged.Number && staged.Owner == "" {
		c.setState(named, plan.Aborted)
		return named, nil
	}
	if owner.Active || owner.Install.ID == 0 {
		if staged.Number == 0 || !c.IsAlone(name) {
			return 0, wire.Errorf(wire.Invalid, "no generation is staged for the owner %q; to leave its active queries, roll back", name)
		}
		c.setState(staged.Number, plan.Aborted)
		return staged.Number, nil
	}
	given := c.Wanted(owner.Install.ID)
	back := *c.Wanted(c.before(owner))
	back.Before, back.Overtaken = c.before(owner), nil
	back.Guessed = false
	err := c.record(name, id, back)
	if err != nil {
		return 0, err
	}
	if c.buildsInVain(plan.Small, given) {
		aborted = c.Basis(plan.Small).Staged
		c.setState(aborted, plan.Aborted)
	}
	// A fold that others wait for goes on, unless the install makes it much dearer.
	dear := given.Use.Large != planner.Shares{} && c.buildsInVain(plan.Large, given)
	if staged.Number != 0 && (staged.Owner == name || dear || c.IsAlone(name) && given.Fold > back.Fold) {
		aborted = staged.Number
		c.setState(aborted, plan.Aborted)
	}
	return aborted, nil
}

// buildsInVain reports whether a track's staged generation has a query of an install that no owner wants any more.
func (s *State) buildsInVain(track plan.Track, given *Wanted) bool {
	staged, wanted := s.Installed(s.Basis(track).Staged), s.wantedNeeds()
	return staged != nil && slices.ContainsFunc(given.Needs, func(n Need) bool { return contains(staged.Needs, n.Digest) && !contains(wanted, n.Digest) })
}
