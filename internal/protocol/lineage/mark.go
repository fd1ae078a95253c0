// Package lineage keeps a node from using what it derived under one catalog with another that does not descend from it.
//
// Generation numbers, rosters, claims and cursors mean something only within one history of the catalog. A backup that is
// restored starts a second history, in which they are all used again. Positions cannot tell the two apart, since they follow
// the clock: the restored catalog's first commit overtakes the lost ones. So each controller that starts begins a life with a
// random name, and records where the life before it ended. A node that has seen more of that life than this has seen a lost history.
//
// Every call and reply carries its sender's Mark. Nodes of different clusters or histories refuse each other, and only a
// controller decides which history stands.
package lineage

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// shownLives is how many lives a call carries. Nodes that are further apart than that need a controller to compare them.
const shownLives = 8

// Life is the time between two starts of a controller.
type Life struct {
	ID string
	// Position is the last one that is known of it.
	Position plan.Position
}

// Mark is a point in the history of a catalog.
type Mark struct {
	// Cluster is the identity of the raw store, or empty if that is not known.
	Cluster string
	// Lives are the present one and those that led to it, newest first. A catalog of an earlier release has none.
	Lives []Life
}

// Foreign reports whether two marks are known to be of different clusters.
func (m Mark) Foreign(other Mark) bool {
	return m.Cluster != "" && other.Cluster != "" && m.Cluster != other.Cluster
}

// Descends reports whether m is an earlier mark, or follows from it.
func (m Mark) Descends(earlier Mark) bool {
	return !m.Foreign(earlier) && (len(earlier.Lives) == 0 || slices.ContainsFunc(m.Lives, func(l Life) bool {
		return l.ID == earlier.Lives[0].ID && l.Position >= earlier.Lives[0].Position
	}))
}

func (m Mark) life() string {
	if len(m.Lives) == 0 {
		return ""
	}
	return m.Lives[0].ID
}

// NextLife returns the name of a life that follows m: a random part, and one that changes only if the catalog is served at a new address.
func (m Mark) NextLife(moved bool) string {
	_, site, _ := strings.Cut(m.life(), "-")
	if moved || site == "" {
		site = rand.Text()[:6]
	}
	return rand.Text()[:10] + "-" + site
}

// movesOn reports whether m follows from an earlier mark, in a life that is served at other addresses.
func (m Mark) movesOn(earlier Mark) bool {
	_, here, _ := strings.Cut(m.life(), "-")
	_, there, _ := strings.Cut(earlier.life(), "-")
	return len(earlier.Lives) > 0 && here != there && m.Descends(earlier)
}

// String is the form in which a mark travels: /CLUSTER/LIFE:POSITION/...
func (m Mark) String() string {
	text := []byte("/" + m.Cluster)
	for _, l := range m.Lives[:min(len(m.Lives), shownLives)] {
		text = strconv.AppendInt(append(text, "/"+l.ID+":"...), int64(l.Position), 36)
	}
	return string(text)
}

// Parse reads what String writes. No text gives the zero Mark, from which every other descends.
func Parse(text string) (m Mark, _ error) {
	const longest = 512
	parts := strings.Split(strings.TrimPrefix(text, "/"), "/")
	m.Cluster = parts[0]
	for _, part := range parts[1:] {
		id, digits, _ := strings.Cut(part, ":")
		position, err := strconv.ParseInt(digits, 36, 64)
		if err != nil || len(text) > longest {
			return Mark{}, fmt.Errorf("%.80q is not a mark of a catalog", text)
		}
		m.Lives = append(m.Lives, Life{id, plan.Position(position)})
	}
	return m, nil
}
