// Controllers measures what three real controllers take to keep the plan of 500 teams for a whole fleet's servers.
//
// The engines and aggregators are scripted, so that 172 of them fit on a few cores. They follow the catalog with the real code,
// fetch every plan, and report on every summary.
package main

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/importer"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/fleet/owners"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

type run struct {
	Terrace     string        `required:"" help:"The terrace binary."`
	Address     string        `default:"127.0.0.1" help:"Loopback address at which the raw node and the controllers take the ports from 18700 on."`
	Teams       int           `default:"500" help:"Teams, each with a dashboard."`
	Owners      int           `default:"8" help:"How many of them install it themselves, after the others."`
	Engines     int           `default:"12" help:"Scripted engines."`
	Aggregators int           `default:"160" help:"Scripted aggregators."`
	Regions     int           `default:"160" help:"Regions, each with one host and so one shard."`
	Build       time.Duration `default:"20s" help:"How long engines say that they take to build 10,000 summaries or more."`
	Rest        time.Duration `default:"20s" help:"How long to measure once everything is served."`

	dir         string
	raw         string
	urls        []string
	controllers []*rig.Child
}

func main() {
	var r run
	kong.Parse(&r)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := r.measure(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func (r *run) measure(ctx context.Context) (err error) {
	r.dir, err = os.MkdirTemp("", "terrace-controllers-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(r.dir)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	err = r.start(ctx)
	if err == nil {
		err = r.script(ctx)
	}
	if err != nil {
		return err
	}
	fmt.Println("phase     seconds  core-seconds  most-MiB  most-MiB-so-far")
	for _, phase := range []struct {
		name string
		play func(context.Context) error
	}{{"install", r.installMost}, {"edits", r.installOwners}, {"rebuild", r.rebuild}, {"rest", r.rest}} {
		began, before := time.Now(), r.usage()
		err = phase.play(ctx)
		after := r.usage()
		fmt.Printf("%-9s %7.0f  %12.1f  %8d  %15d\n", phase.name, time.Since(began).Seconds(), after.seconds-before.seconds, after.resident>>20, after.peak>>20)
		if err != nil {
			return err
		}
	}
	return nil
}

// start runs a raw node and the controllers, until ctx ends.
func (r *run) start(ctx context.Context) error {
	for i, role := range []string{"raw", "controller", "controller", "controller"} {
		id, address := fmt.Sprint(role, "-", i), fmt.Sprint(r.Address, ":", 18700+i)
		args := []string{role, "--id", id, "--data", filepath.Join(r.dir, id), "--listen", address}
		if role == "controller" {
			args = append(args, "--raw-url", r.raw)
		}
		child, err := rig.Spawn(exec.CommandContext(ctx, r.Terrace, args...), filepath.Join(r.dir, id+".log"))
		if err != nil {
			return err
		}
		if role == "raw" {
			r.raw = "http://" + address
			continue
		}
		r.urls, r.controllers = append(r.urls, "http://"+address), append(r.controllers, child)
	}
	return nil
}

// usage has the processor time of all controllers, and the resident bytes of the largest.
type usage struct {
	seconds        float64
	resident, peak uint64
}

// usage leaves out a controller that has ended.
func (r *run) usage() (u usage) {
	for _, child := range r.controllers {
		process, err := procfs.NewProc(child.PID())
		if err != nil {
			continue
		}
		stat, _ := process.Stat()
		status, _ := process.NewStatus()
		u = usage{u.seconds + stat.CPUTime(), max(u.resident, status.VmRSS), max(u.peak, status.VmHWM)}
	}
	return u
}

func (r *run) client() *controlapi.Client {
	return &controlapi.Client{Transport: wire.HTTPTransport{Client: http.DefaultClient}, URLs: r.urls}
}

func (r *run) install(ctx context.Context, owner string, queries []plan.Query, ifChanged bool) error {
	request := admin.PlanRequest{Owner: owner, Queries: queries, IfChanged: ifChanged, Token: fmt.Sprint(owner, ifChanged)}
	outcome, err := controlapi.Ask(ctx, r.client(), admin.InstallMethod, request)
	if err == nil && !outcome.Fits {
		err = fmt.Errorf("the install of %s does not fit: %s", owner, outcome.Reason)
	}
	return err
}

func (r *run) model() fleet.Model {
	return fleet.Model{Seed: 1, Series: 1500, Services: 500, Company: r.Teams}
}

// installMost has one owner install the service dashboard, and those of the teams that are no owners.
func (r *run) installMost(ctx context.Context) error {
	folder, err := owners.Company{Model: r.model(), Dir: r.dir}.Write(owners.Platform, r.Owners)
	if err != nil {
		return err
	}
	read, err := importer.Options{}.Read(folder)
	if err == nil {
		err = r.install(ctx, owners.Platform, planner.FoldCopies(read.Queries), true)
	}
	if err != nil {
		return err
	}
	return r.awaitServed(ctx)
}

// installOwners has the other teams install, four at once.
func (r *run) installOwners(ctx context.Context) error {
	teams, installing := errgroup.WithContext(ctx)
	teams.SetLimit(4)
	for rank := range r.Owners {
		teams.Go(func() error {
			team := r.model().Team(rank)
			read, err := importer.Parse(team.Name+".json", team.Dashboard())
			if err != nil {
				return err
			}
			return r.install(installing, team.Name, read.Queries, true)
		})
	}
	err := teams.Wait()
	if err != nil {
		return err
	}
	return r.awaitServed(ctx)
}

// rebuild has everything planned and built again.
func (r *run) rebuild(ctx context.Context) error {
	err := r.install(ctx, "nobody", nil, false)
	if err != nil {
		return err
	}
	return r.awaitServed(ctx)
}

func (r *run) awaitServed(ctx context.Context) error {
	for await.Sleep(ctx, time.Second) {
		reply, err := controlapi.Ask(ctx, r.client(), controlapi.Catalog, controlapi.CatalogRequest{})
		if err == nil && reply.Catalog.Unserved == 0 && !reply.Catalog.Building() {
			break
		}
	}
	return ctx.Err()
}

// rest asks for the status as one open console does.
func (r *run) rest(ctx context.Context) error {
	var status admin.Status
	for end := time.Now().Add(r.Rest); time.Now().Before(end) && await.Sleep(ctx, 5*time.Second); {
		var err error
		status, err = controlapi.Ask(ctx, r.client(), admin.StatusMethod, wire.Empty{})
		if err != nil {
			return err
		}
	}
	log.Printf("generation %d is active, and those in use have %d summaries", status.Active, len(status.Summaries))
	return ctx.Err()
}
