package load

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/planning/teams"
)

// The kinds of request that a Panel may start with, before a slash.
const (
	KindTeam      = "team"
	KindWeek      = "team, a week"
	KindUnplanned = "unplanned"
)

const week = 7 * 24 * time.Hour

// savedRanges are those that teams save their dashboards with.
var savedRanges = map[string]span{
	"1h": {time.Hour, 15 * time.Second}, "3h": {3 * time.Hour, 15 * time.Second}, "6h": {6 * time.Hour, 20 * time.Second},
	"12h": {12 * time.Hour, 30 * time.Second}, "24h": {24 * time.Hour, time.Minute}, "7d": {week, 10 * time.Minute},
}

// TeamGraph returns the request for a query of a team's dashboard, at its saved range.
func TeamGraph(t teams.Team, expr string, regions []string, now time.Time) Request {
	saved, region := savedRanges[t.Range], strings.Join(regions, "|")
	if len(regions) > 1 {
		region = "(" + region + ")"
	}
	window := fmt.Sprintf("%.0fs", fleet.RateInterval(saved.step).Seconds())
	r := Range(strings.NewReplacer("$region", region, "$__rate_interval", window).Replace(expr), now, saved.length, saved.step)
	kind, metrics := KindTeam, "shared metrics"
	if saved.length == week {
		kind = KindWeek
	}
	if strings.Contains(expr, t.Name+"_") {
		metrics = "own metrics"
	}
	r.Panel = kind + "/" + metrics
	return r
}

// Company draws graphs of the teams' dashboards. Teams are Zipf-popular, and one request in five is for a single region.
// Each request is drawn by itself, so that a short run reaches most teams, and finds less cached than whole dashboards would.
func Company(model fleet.Model) func(*rand.Rand, time.Time) Request {
	all := make([]teams.Team, model.Company)
	for rank := range all {
		all[rank] = model.Team(rank)
	}
	return func(random *rand.Rand, now time.Time) Request {
		t, regions := all[fleet.Zipf(random.Float64(), len(all))], fleet.Regions
		if random.IntN(5) == 0 {
			regions = []string{regions[random.IntN(len(regions))]}
		}
		return TeamGraph(t, t.Exprs[random.IntN(len(t.Exprs))], regions, now)
	}
}
