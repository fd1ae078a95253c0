package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

type usageCommand struct {
	Endpoints string        `help:"Endpoints file of this machine's nodes." type:"existingfile"`
	Program   []string      `help:"Measure every process of the programs with these names, such as terrace,terrace-fleet,minio."`
	Duration  time.Duration `default:"1m" help:"How long to measure."`
	Every     time.Duration `default:"5s" help:"Time between readings."`
	Save      string        `help:"File that gets each reading as it is taken, in place of the table."`
	Read      []string      `help:"Merge these saved files, one for each machine, in place of measuring. Patterns are expanded."`
	From      int64         `help:"With --read, the Unix time to start at."`
	For       time.Duration `help:"With --read, how much time to cover: from --from, or else the last that every file has."`
}

func (c *usageCommand) Run(ctx context.Context) error {
	switch {
	case len(c.Read) > 0:
		return c.merge()
	case c.Endpoints == "" && len(c.Program) == 0:
		return errors.New("nothing to measure: give --endpoints, --program or --read")
	case c.Every < time.Second:
		return errors.New("--every must be at least 1s")
	}
	ctx, cancel := context.WithTimeout(ctx, c.Duration)
	defer cancel()
	if c.Save != "" {
		file, err := os.Create(c.Save)
		if err != nil {
			return err
		}
		lines := json.NewEncoder(file)
		return errors.Join(rig.Watch(ctx, c.Every, c.list, func(r rig.Reading) error { return lines.Encode(r) }), file.Close())
	}
	var readings []rig.Reading
	err := rig.Watch(ctx, c.Every, c.list, func(r rig.Reading) error {
		readings = append(readings, r)
		return nil
	})
	fmt.Print(rig.UsageTable([][]rig.Reading{readings}, time.Unix(0, 0), time.Now()))
	return err
}

func (c *usageCommand) list() (processes []rig.Process, err error) {
	if len(c.Program) > 0 {
		processes, err = rig.Programs(c.Program)
		if err != nil {
			return nil, err
		}
	}
	if c.Endpoints == "" {
		return processes, nil
	}
	e, err := rig.ReadEndpoints(c.Endpoints)
	if err != nil {
		return nil, err
	}
	return append(e.Processes, slices.DeleteFunc(processes, func(p rig.Process) bool {
		return slices.ContainsFunc(e.Processes, func(node rig.Process) bool { return node.PID == p.PID })
	})...), nil
}

func (c *usageCommand) merge() error {
	paths, err := expand(c.Read)
	if err != nil {
		return err
	}
	var machines [][]rig.Reading
	from, to := time.Unix(c.From, 0), time.Now()
	for _, path := range paths {
		readings, err := rig.ReadUsage(path)
		if err != nil {
			return err
		}
		machines = append(machines, readings)
		if c.From == 0 && c.For > 0 && len(readings) > 0 && readings[len(readings)-1].To.Before(to) {
			to = readings[len(readings)-1].To
		}
	}
	if c.For > 0 && c.From > 0 {
		to = from.Add(c.For)
	} else if c.For > 0 {
		from = to.Add(-c.For)
	}
	fmt.Print(rig.UsageTable(machines, from, to))
	return nil
}

func printUsage(usage map[string]rig.Usage) {
	for _, role := range slices.Sorted(maps.Keys(usage)) {
		u := usage[role]
		fmt.Printf("%4d x %-11s %.3f cores in all, %.3f at most; private memory %s on average, %s at most\n",
			u.Nodes, role, u.Cores, u.MostCores, humanize.IBytes(u.MeanPrivate), humanize.IBytes(u.MostPrivate))
	}
}
