package load

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
)

const (
	// refreshEvery is how often an open dashboard asks again, and meanRefreshes how often it does before it is closed.
	refreshEvery  = 10 * time.Second
	meanRefreshes = 12
	// shortRange is the longest range whose first asking must be as quick as a refresh.
	shortRange = 3 * time.Hour
)

// viewerRanges are those of ranges, with the longest that is a shortRange.
var viewerRanges = append(append(ranges[:7:7], span{shortRange, 15 * time.Second}), ranges[7:]...)

// Viewers draws the requests of people who open the service dashboard and leave it refreshing. A viewer asks every
// panel in turn. Whenever no open dashboard is due, another is opened, so the rate of requests sets their number.
type Viewers struct {
	Panels []fleet.ServicePanel
	Model  fleet.Model
	// Longest caps ranges. The shortest is always allowed.
	Longest time.Duration

	// waiting is in the order in which they are due, and next is the panel that asking has got to.
	waiting []viewer
	asking  viewer
	next    int
}

type viewer struct {
	span
	variables *strings.Replacer
	// kind is what Request.Panel starts with.
	kind string
	at   time.Time
	all  bool
}

// Draw returns the next request. Its Panel is "KIND/NAME", where KIND tells a refresh from a first asking.
func (v *Viewers) Draw(random *rand.Rand, now time.Time) Request {
	if v.next == 0 {
		if len(v.waiting) > 0 && now.Sub(v.waiting[0].at) >= refreshEvery {
			v.asking, v.waiting = v.waiting[0], v.waiting[1:]
			v.asking.kind = "refresh"
		} else {
			v.asking = v.open(random)
		}
		v.asking.at = now
		if random.IntN(meanRefreshes+1) > 0 {
			v.waiting = append(v.waiting, v.asking)
		}
	}
	p, who := v.Panels[v.next], v.asking
	v.next = (v.next + 1) % len(v.Panels)
	r := Instant(who.variables.Replace(p.Expr), now)
	if !p.Instant {
		r = Range(r.Expr, now, who.length, who.step)
	}
	r.Panel = who.kind + "/" + p.Name
	if who.all {
		r.Panel = "all services, " + r.Panel
	}
	return r
}

// open chooses a viewer's range and variables. Large services have more viewers. Most leave region and route at All.
func (v *Viewers) open(random *rand.Rand) viewer {
	who := viewer{span: viewerRanges[pick(random, len(viewerRanges), v.Longest, func(i int) time.Duration { return viewerRanges[i].length })]}
	who.kind = "first"
	if who.length > shortRange {
		who.kind = "first, over 3h"
	}
	// choose gives one value, or two, or all of them. Grafana writes out All as a list.
	choose := func(n int, one, two float64, value func(int) string) (pattern string, all bool) {
		var values []string
		switch u := random.Float64(); {
		case u < one:
			return value(fleet.Zipf(random.Float64(), n)), false
		case u < one+two:
			values = []string{value(fleet.Zipf(random.Float64(), n)), value(random.IntN(n))}
		default:
			for i := range n {
				values, all = append(values, value(i)), true
			}
		}
		return "(" + strings.Join(values, "|") + ")", all
	}
	service, all := choose(v.Model.Services, 0.9, 0.09, fleet.ServiceName)
	region, _ := choose(len(fleet.Regions), 0.2, 0.05, func(i int) string { return fleet.Regions[i] })
	route, _ := choose(v.Model.Routes(), 0.15, 0.05, fleet.RouteName)
	seconds := func(d time.Duration) string { return fmt.Sprintf("%.0fs", d.Seconds()) }
	who.all, who.variables = all, strings.NewReplacer("$service", service, "$region", region, "$route", route,
		"$__rate_interval", seconds(fleet.RateInterval(who.step)), "$__interval", seconds(who.step), "$__range", seconds(who.length))
	return who
}
