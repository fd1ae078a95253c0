package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/pellucid-freight/terrace/internal/platform/textfile"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
)

type storeLimitsCommand struct {
	storeFlags
	File string `arg:"" optional:"" type:"path" help:"YAML file that replaces all limits and quotas. Without it, those in force are printed."`
}

func (c storeLimitsCommand) Run(ctx context.Context) error {
	if c.File == "" {
		return c.use(ctx, printLimits)
	}
	limits, err := readLimits(c.File)
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	return c.use(ctx, func(ctx context.Context, client *storeapi.Client) error {
		err := client.SetLimits(ctx, limits)
		if err != nil {
			return fmt.Errorf("some logs may still have their old limits, so run this again: %w", err)
		}
		return printLimits(ctx, client)
	})
}

func readLimits(path string) (limits cardinality.Limits, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return limits, err
	}
	defer file.Close()
	var keys *limitsFile
	err = textfile.DecodeYAML(file, &keys)
	if err != nil {
		return limits, err
	}
	if keys == nil {
		return limits, errors.New("the file is empty; to remove all quotas, write {} in it")
	}
	limits, err = keys.limits()
	if err != nil {
		return limits, err
	}
	return limits, limits.Validate()
}

// limitsFile is cardinality.Limits as written.
type limitsFile struct {
	SeriesPerSource yaml.Node            `yaml:"series_per_source"`
	SeriesPerMetric yaml.Node            `yaml:"series_per_metric"`
	TeamLabel       string               `yaml:"team_label"`
	SeriesPerTeam   yaml.Node            `yaml:"series_per_team"`
	Teams           map[string]yaml.Node `yaml:"teams"`
}

func (f limitsFile) limits() (cardinality.Limits, error) {
	var mistakes []error
	count := func(value yaml.Node) int64 {
		n, err := textfile.CountOf(value)
		mistakes = append(mistakes, err)
		return n
	}
	limits := cardinality.Limits{
		SeriesPerSource: count(f.SeriesPerSource), SeriesPerMetric: count(f.SeriesPerMetric), SeriesPerTeam: count(f.SeriesPerTeam), TeamLabel: f.TeamLabel,
	}
	if len(f.Teams) > 0 {
		limits.Teams = map[string]int64{}
	}
	for _, team := range slices.Sorted(maps.Keys(f.Teams)) {
		limits.Teams[team] = count(f.Teams[team])
	}
	if strings.TrimSpace(f.TeamLabel) != f.TeamLabel || strings.ContainsAny(f.TeamLabel, "“”‘’") {
		mistakes = append(mistakes, fmt.Errorf("team_label is %.100q; remove the spaces or curly quotes", f.TeamLabel))
	}
	return limits, errors.Join(mistakes...)
}

func printLimits(ctx context.Context, client *storeapi.Client) error {
	logs, err := client.Teams(ctx)
	if err != nil {
		return err
	}
	for number, log := range logs {
		if !reflect.DeepEqual(log.Limits, logs[0].Limits) {
			return fmt.Errorf("logs 0 and %d have different limits; set them again from a file", number)
		}
	}
	return yaml.NewEncoder(os.Stdout).Encode(logs[0].Limits)
}
