package ruler

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/rules"

	"github.com/pellucid-freight/terrace/internal/model/census"
)

const (
	// catchUpFor is the longest that rules wait for senders' backlogs once the store is back.
	catchUpFor = 2 * time.Minute
	// holdAfter is how long alerts stay held after an outage. Its last hosts return in that time, and recorded metrics resume.
	holdAfter = 2 * time.Minute

	heldAnnotation = "terrace_held"
	heldText       = "Data is missing, so Terrace cannot tell whether this alert has ended."
)

// Presence is what is known of the host that an alert is about.
type Presence int

// An alert that is about no one host, or about one that has never had an `up` series, is Unknown.
const (
	Unknown Presence = iota
	Present
	Missing
)

// Fleet knows which hosts' data is missing.
type Fleet interface {
	// Shortfalls has an entry for each region. Age is how long ago they were counted.
	Shortfalls() (_ []census.Shortfall, age time.Duration)
	// Presence has an entry for each alert's labels. Only a host of one of the regions can be Missing.
	Presence(ctx context.Context, at time.Time, regions []string, alerts []labels.Labels) ([]Presence, error)
}

// missing is the data that an evaluation cannot count on.
type missing struct {
	// regions have an outage, or have just had one.
	regions []string
	// everywhere is set just after an outage of the store.
	everywhere bool
}

// hold returns the alerts to track in place of those that were found. Missing data resolves no alert,
// and begins none for a missing host.
func (m missing) hold(ctx context.Context, fleet Fleet, at time.Time, firing, found []*rules.Alert) ([]*rules.Alert, error) {
	if len(m.regions) == 0 && !m.everywhere {
		return found, nil
	}
	fires, result := byLabels(firing), byLabels(found)
	var changing []labels.Labels
	for key, alert := range byLabels(slices.Concat(firing, found)) {
		if fires[key] == nil || result[key] == nil {
			changing = append(changing, alert.Labels)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	presences, err := fleet.Presence(ctx, at, m.regions, changing)
	if err != nil {
		return nil, fmt.Errorf("finding out which hosts are missing: %w", err)
	}
	for i, presence := range presences {
		key := changing[i].Hash()
		switch alert := fires[key]; {
		case alert == nil && presence == Missing:
			delete(result, key)
		case alert != nil && (presence != Present || m.everywhere):
			alert.Annotations = labels.NewBuilder(alert.Annotations).Set(heldAnnotation, heldText).Labels()
			result[key] = alert
		}
	}
	return slices.Collect(maps.Values(result)), nil
}

// outages follows what is missing over time. Only Ruler.Run uses it.
type outages struct {
	// open are the regions that lack many hosts now, and lastOpen has when each region last did.
	open     []census.Shortfall
	lastOpen map[string]time.Time
	// storeDown is when the store was last down, and waited when rules last waited for it or for senders' backlogs.
	storeDown, waited time.Time
	waiting           bool
}

func (o *outages) update(now time.Time, storeDown bool, shortfalls []census.Shortfall, age time.Duration) {
	var fleet census.Shortfall
	o.open = nil
	for _, s := range shortfalls {
		fleet.Behind += s.Missing()
		fleet.Of += s.Of
		if s.IsOutage() {
			o.open = append(o.open, s)
			o.lastOpen[s.Region] = now
		}
	}
	maps.DeleteFunc(o.lastOpen, func(_ string, last time.Time) bool { return now.Sub(last) >= holdAfter })
	if storeDown {
		o.storeDown = now
	}
	back := now.Sub(o.storeDown)
	caughtUp := age < back && !fleet.IsLarge() || back >= catchUpFor
	o.waiting = storeDown || o.waiting && !caughtUp
	if o.waiting {
		o.waited = now
	}
}

func (o *outages) missing(now time.Time) missing {
	return missing{regions: slices.Sorted(maps.Keys(o.lastOpen)), everywhere: now.Sub(o.waited) < holdAfter}
}
