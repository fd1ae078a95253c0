package plan

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"unicode/utf8"
)

const (
	// DefaultOwner has the queries of an install that names no owner.
	DefaultOwner = "default"
	// AutoOwner has the queries that the controller plans by itself.
	AutoOwner = "auto"
)

// ownerName has no count, which would copy its classes so many times: 3 MiB in every process.
var ownerName = regexp.MustCompile(`^[\pL\pN][\pL\pM\pN_.@:/ -]*$`)

// CheckOwner fails unless users may install under a name.
func CheckOwner(name string) error {
	if name == AutoOwner {
		return fmt.Errorf("the owner %q is the controller's own; choose another name", name)
	}
	if !ownerName.MatchString(name) || utf8.RuneCountInString(name) > 128 {
		return fmt.Errorf("%.150q is not an owner's name; use up to 128 letters, digits, spaces and _ . @ : / -, starting with a letter or a digit", name)
	}
	return nil
}

// Owner is a name under which queries are installed.
type Owner struct {
	Name string `json:"name"`
	// Install is its last one. It is zero if the catalog has lost them all.
	Install Install `json:"install,omitzero"`
	// Active is set once active generations have had all its queries. Until then it can be aborted.
	Active bool `json:"active"`
	// Reached is the ID of the last earlier install that became active only after Install was made, or 0.
	Reached uint64 `json:"reached,string,omitempty"`
	// Unfit is set if the small plan could not take its new queries, or they were set aside because a build there is slow. They then wait for a fold.
	Unfit bool `json:"unfit,omitempty"`
	// Rejected says why the controller took back the install before Install, which was admitted on guessed sizes.
	Rejected string `json:"rejected,omitempty"`
	// Lost is a later one that the catalog had lost and an engine has handed back, unless the owner has installed any since.
	Lost Install `json:"lost,omitzero"`
}

// Install names what an owner installed at one time.
type Install struct {
	// Number counts the installs of all owners. It can come again after the catalog's log has gone back. ID cannot.
	Number uint64 `json:"number"`
	ID     uint64 `json:"id,string"`
	// Time is by a controller's clock, but always after that of the owner's install before.
	Time int64 `json:"time"`
}

// Owner returns the owner with a name, or one with no installs.
func (c *Catalog) Owner(name string) Owner {
	i, found := slices.BinarySearchFunc(c.Owners, name, func(o Owner, name string) int { return cmp.Compare(o.Name, name) })
	if !found {
		return Owner{Name: name}
	}
	return c.Owners[i]
}

// Drawn is a request for drawing that no installed plan has summaries for. The queries of AutoOwner come from those.
type Drawn struct {
	Expr string `json:"expr"`
	// Time is when it arrived, and Seconds how long it took.
	Time    int64   `json:"time"`
	Seconds float64 `json:"seconds"`
	// Steps has its step if that is off the default grid, and History is how far back it began.
	Steps   []int64 `json:"steps,omitempty"`
	History int64   `json:"history"`
}
