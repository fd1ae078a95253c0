package main

import (
	"context"
	"fmt"
	"os"
	"reflect"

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
	err = textfile.DecodeYAML(file, &limits)
	if err != nil {
		return limits, err
	}
	return limits, limits.Validate()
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
