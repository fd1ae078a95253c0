package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/fleet/load"
	"github.com/pellucid-freight/terrace/internal/fleet/rig"
)

type queryFlags struct {
	Rate     float64        `default:"50" help:"Queries a second."`
	Duration time.Duration  `default:"1m" help:"How long to query."`
	Longest  time.Duration  `help:"Longest range and window. The default is the history in a run, and otherwise 24h."`
	Panels   *regexp.Regexp `help:"Ask only the panels whose names match this regular expression."`
	Source   string         `default:"" enum:",summary,raw" help:"The source parameter of each query."`
	MaxLag   string         `help:"The max_lag parameter of each query."`
}

// config returns the load without its engines.
func (f queryFlags) config(seed uint64, services int) (load.Config, error) {
	mix := load.Mix{Panels: fleet.Dashboard(), Services: services, Longest: f.Longest}
	mix.Panels = slices.DeleteFunc(mix.Panels, func(p fleet.Panel) bool { return f.Panels != nil && !f.Panels.MatchString(p.Name) })
	switch {
	case len(mix.Panels) == 0:
		return load.Config{}, fmt.Errorf("no panel matches %s: terrace-fleet queries lists them", f.Panels)
	case services < 1 || f.Rate <= 0 || f.Duration <= 0:
		return load.Config{}, errors.New("--services, --rate and --duration must be above 0")
	}
	return load.Config{PerSecond: f.Rate, Duration: f.Duration, Seed: seed, Draw: func(random *rand.Rand, now time.Time) load.Request {
		r := mix.Draw(random, now)
		r.Source, r.MaxLag = f.Source, f.MaxLag
		return r
	}}, nil
}

type queryCommand struct {
	queryFlags `embed:""`
	Endpoints  string   `help:"Endpoints file, whose engines take queries in turn." type:"existingfile"`
	URL        []string `help:"Base URLs of Prometheus query APIs, which take queries in turn."`
	Seed       uint64   `default:"1"   help:"Seed of the schedule. Give each driver its own."`
	Services   int      `default:"500" help:"Services in the fleet."`
	Log        string   `help:"Folder for the answers." required:""`
}

func (c *queryCommand) Run(ctx context.Context) error {
	if c.Longest == 0 {
		c.Longest = 24 * time.Hour
	}
	config, err := c.config(c.Seed, c.Services)
	if err != nil {
		return err
	}
	if config.Engines = c.URL; c.Endpoints != "" {
		e, err := rig.ReadEndpoints(c.Endpoints)
		if err != nil {
			return err
		}
		config.Engines = append(config.Engines, e.Query...)
	}
	answers, err := load.CreateLog(c.Log)
	if err != nil {
		return err
	}
	err = load.Drive(ctx, config, answers)
	log.Printf("logged %d answers in %s", len(answers.Answers()), c.Log)
	return errors.Join(err, answers.Save(), answers.Close())
}
