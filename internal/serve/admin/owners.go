package admin

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Owner is the state of one owner.
type Owner struct {
	plan.Owner
	Queries int `json:"queries"`
	// Generation is the newest that its queries need, while they are not active. It is 0 if some wait for one.
	Generation uint64 `json:"generation,omitempty"`
}

// writeOwners says nothing of a cluster that has only the default one.
func (s *Status) writeOwners(text *bytes.Buffer) {
	if len(s.Owners) == 0 || len(s.Owners) == 1 && s.Owners[0].Name == plan.DefaultOwner {
		return
	}
	var all, building []string
	for _, o := range s.Owners {
		all = append(all, fmt.Sprintf("%s (%s)", o.Name, english.Plural(o.Queries, "query", "")))
		if !o.Active {
			building = append(building, o.Name)
		}
	}
	fmt.Fprintf(text, "Owners: %s\n", firstFew(all))
	if len(building) > 0 {
		fmt.Fprintf(text, "Not active yet: %s\n", firstFew(building))
	}
	text.WriteString("\n")
}

func firstFew(items []string) string {
	const most = 10
	if len(items) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(items[:most], ", "), len(items)-most)
	}
	return strings.Join(items, ", ")
}
