package rig

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// Fault is one thing that goes wrong during a run. Its text is AT:ACTION[:ROLE[:COUNT[:FOR]]].
type Fault struct {
	At time.Duration
	// Action is stop, kill or wipe for the nodes of a role, hold for the role host, or install.
	Action, Role string
	// Count is a number, or with Percent a share that is rounded up.
	Count   float64
	Percent bool
	// For ends a stop or a hold. Without it, they last to the end of the run.
	For time.Duration
}

// UnmarshalText parses a fault.
func (f *Fault) UnmarshalText(text []byte) error {
	given := strings.Split(string(text), ":")
	parts := []string{"", "", "", "1", "0s"}
	copy(parts, given)
	var errs [3]error
	count, percent := strings.CutSuffix(parts[3], "%")
	f.Action, f.Role, f.Percent = parts[1], parts[2], percent
	f.At, errs[0] = time.ParseDuration(parts[0])
	f.Count, errs[1] = strconv.ParseFloat(count, 64)
	f.For, errs[2] = time.ParseDuration(parts[4])
	nodes := slices.Contains([]string{"agent", "aggregator", "engine", "controller", "raw"}, f.Role)
	valid := map[string]bool{
		"stop": nodes, "kill": nodes && f.For == 0, "wipe": nodes && f.For == 0, "hold": f.Role == "host", "install": len(given) == 2,
	}
	if errors.Join(errs[:]...) != nil || !valid[f.Action] || len(given) > len(parts) || f.At < 0 || f.For < 0 || !(f.Count > 0) {
		return fmt.Errorf("%q is not a fault: write AT:stop:ROLE[:COUNT[:FOR]], AT:kill:ROLE[:COUNT], AT:wipe:ROLE[:COUNT], "+
			"AT:hold:host[:COUNT[:FOR]] or AT:install, as in 30s:stop:agent:1%%:1m", text)
	}
	return nil
}

// victims spreads the fault's count evenly over n, from the last down. Host 0, which is late anyway, is hit last.
func (f Fault) victims(n int) (indexes []int) {
	count := f.Count
	if f.Percent {
		count = count * float64(n) / 100
	}
	chosen := int(math.Ceil(min(count, float64(n))))
	for i := range chosen {
		indexes = append(indexes, n-1-i*n/chosen)
	}
	return indexes
}

// Inject makes the faults happen, timed from now, and undoes them when ctx ends. The writer must have hosts from 0.
func (c *Cluster) Inject(ctx context.Context, faults []Fault, writer *fleet.Writer, hosts int) error {
	var g errgroup.Group
	for _, f := range faults {
		g.Go(func() error {
			if !await.Sleep(ctx, f.At) {
				return fmt.Errorf("the run ended before the %s at %v", f.Action, f.At)
			}
			lasting, cancel := ctx, func() {}
			if f.For > 0 {
				lasting, cancel = context.WithTimeout(ctx, f.For)
			}
			defer cancel()
			return c.inject(lasting, f, writer, hosts)
		})
	}
	return g.Wait()
}

func (c *Cluster) inject(ctx context.Context, f Fault, writer *fleet.Writer, hosts int) error {
	// What has begun is finished, even if the run ends meanwhile.
	finishing, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
	defer cancel()
	switch f.Action {
	case "install":
		return c.Rebuild(finishing, c.Config.Queries...)
	case "hold":
		for _, host := range f.victims(hosts) {
			writer.Hold(host, time.UnixMilli(math.MaxInt64))
			defer writer.Hold(host, time.Time{})
		}
		<-ctx.Done()
		return nil
	}
	var g errgroup.Group
	nodes := c.Nodes().Of(f.Role)
	for _, i := range f.victims(len(nodes)) {
		g.Go(func() error {
			switch f.Action {
			case "kill":
				return nodes[i].Kill(finishing)
			case "wipe":
				return nodes[i].Wipe(finishing)
			}
			return nodes[i].Paused(func() error { <-ctx.Done(); return nil })
		})
	}
	return g.Wait()
}

// Rebuild installs queries as a new generation, even if they are the active one's. The arguments are those of plan install.
func (c *Cluster) Rebuild(ctx context.Context, args ...string) error {
	// A release that has no such flag rebuilds on every install.
	if help, _ := Command(ctx, c.Config.Binary, "help", "plan", "install"); strings.Contains(string(help), "--rebuild") {
		args = append([]string{"--rebuild"}, args...)
	}
	_, err := Command(ctx, c.Config.Binary, append([]string{"plan", "install", "--url", c.Query[0]}, args...)...)
	return err
}
