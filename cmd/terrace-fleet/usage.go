package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/pellucid-freight/terrace/internal/fleet/rig"
)

type usageCommand struct {
	Endpoints string        `help:"Endpoints file of this machine's nodes." type:"existingfile" required:""`
	Duration  time.Duration `default:"1m" help:"How long to measure."`
}

func (c *usageCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.Duration)
	defer cancel()
	usage, err := rig.Measure(ctx, c.Endpoints)
	printUsage(usage)
	return err
}

func printUsage(usage map[string]rig.Usage) {
	for _, role := range slices.Sorted(maps.Keys(usage)) {
		u := usage[role]
		fmt.Printf("%4d x %-11s %.3f cores in all, %.3f at most; private memory %s on average, %s at most\n",
			u.Nodes, role, u.Cores, u.MostCores, humanize.IBytes(u.MeanPrivate), humanize.IBytes(u.MostPrivate))
	}
}
