package load

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
)

// Traffic mixes the kinds of request. The on-call dashboard gets the share that the others leave.
type Traffic struct {
	Longest   time.Duration  `help:"Longest range and window, but for teams' own dashboards. The default is the history in a run, and otherwise 24h."`
	Panels    *regexp.Regexp `help:"Ask only the panels whose names match this regular expression."`
	Teams     float64        `placeholder:"SHARE" help:"The share of planned queries, from 0 to 1, that come from viewers of the service dashboard."`
	Own       float64        `placeholder:"SHARE" help:"The share of planned queries that are of the own dashboards of --company."`
	Unplanned float64        `placeholder:"SHARE" help:"The share of queries that are those of an incident, which no plan has. They have no source parameter."`
	Source    string         `default:"" enum:",summary,raw,store" help:"The source parameter of each query."`
	MaxLag    string         `help:"The max_lag parameter of each query."`
}

// Drawer returns the function that draws each request. Unplanned ones are among the questions.
func (t Traffic) Drawer(model fleet.Model, questions []fleet.Question) (func(*rand.Rand, time.Time) Request, error) {
	unwanted := func(name string) bool { return t.Panels != nil && !t.Panels.MatchString(name) }
	mix := Mix{Services: model.Services, Longest: t.Longest}
	mix.Panels = slices.DeleteFunc(fleet.Dashboard(), func(p fleet.Panel) bool { return unwanted(p.Name) })
	viewers := &Viewers{Model: model, Longest: t.Longest}
	viewers.Panels = slices.DeleteFunc(fleet.ServicePanels(), func(p fleet.ServicePanel) bool { return unwanted(p.Name) })
	switch {
	case len(mix.Panels) == 0 && t.Teams+t.Own < 1, len(viewers.Panels) == 0 && t.Teams > 0:
		return nil, fmt.Errorf("no panel matches %s: terrace-fleet queries and terrace-fleet dashboard list them", t.Panels)
	case !(t.Teams >= 0 && t.Own >= 0 && t.Teams+t.Own <= 1):
		return nil, errors.New("--teams and --own must be from 0 to 1, also together")
	case t.Own > 0 && model.Company < 1:
		return nil, errors.New("--own needs --company")
	}
	company, unplanned := Company(model), Unplanned(questions)
	return func(random *rand.Rand, now time.Time) Request {
		if t.Unplanned > 0 && random.Float64() < t.Unplanned {
			r := unplanned(random, now)
			r.Panel = KindUnplanned + "/" + r.Panel
			return r
		}
		draw := mix.Draw
		if t.Teams+t.Own > 0 {
			switch u := random.Float64(); {
			case u < t.Teams:
				draw = viewers.Draw
			case u < t.Teams+t.Own:
				draw = company
			}
		}
		r := draw(random, now)
		r.Source, r.MaxLag = t.Source, t.MaxLag
		return r
	}, nil
}
