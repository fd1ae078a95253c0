package scraper

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/scrape"
)

// maxLanes bounds what is remembered of targets that come and go.
const maxLanes = 10_000

// laneOf returns the lane of the scrape that ctx belongs to. A write can fail for one source alone, as when its log
// has no owner. So each source has a lane, and so has a target whose exporter names the sources.
func laneOf(ctx context.Context, chosen *choices, sourceLabel string) lane {
	target, ok := scrape.TargetFromContext(ctx)
	if !ok || !chosen.isChosen(ctx, sourceLabel) {
		return 0
	}
	name := target.GetValue(sourceLabel)
	if !chosen.isOwnLabel(target, sourceLabel) {
		const separator = "\n"
		name += separator + target.GetValue(model.JobLabel) + separator + target.GetValue(model.InstanceLabel)
	}
	return lane(xxhash.Sum64String(name) | 1)
}

// lanes keeps a lane whose writes fail from holding up the others. Scrapes are sent together, oldest first, but for the
// lanes that are set aside. Those are tried alone and in turn, with a pause after each failure.
type lanes struct {
	// aside has the lane to try next first.
	aside []lane
	tryAt time.Time
	// worked has the lanes of which a write has succeeded.
	worked map[lane]bool
}

// next returns the lanes to send now.
func (l *lanes) next() (wanted func(lane) bool, trial bool) {
	if len(l.aside) > 0 && !time.Now().Before(l.tryAt) {
		first := l.aside[0]
		return func(in lane) bool { return in == first }, true
	}
	aside := map[lane]bool{}
	for _, in := range l.aside {
		aside[in] = true
	}
	return func(in lane) bool { return !aside[in] }, false
}

// succeeded takes in a write that was answered, or a trial that found nothing to send.
func (l *lanes) succeeded(sent []spooled, trial bool) {
	if trial {
		l.aside = l.aside[1:]
	}
	if l.worked == nil || len(l.worked) > maxLanes {
		l.worked = map[lane]bool{}
	}
	for _, scrape := range sent {
		l.worked[scrape.lane] = true
	}
}

// failed sets aside the lanes of a write. If some have never worked, those alone take the blame.
func (l *lanes) failed(sent []spooled, trial bool) {
	all, untried := map[lane]bool{}, map[lane]bool{}
	for _, scrape := range sent {
		all[scrape.lane] = true
		if !l.worked[scrape.lane] {
			untried[scrape.lane] = true
		}
	}
	if trial {
		l.aside = l.aside[1:]
	}
	if len(untried) > 0 {
		all = untried
	}
	l.aside, l.tryAt = append(l.aside, slices.Sorted(maps.Keys(all))...), time.Now().Add(retryPause)
}
