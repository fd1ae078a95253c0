// Package owners plays the teams of a company as they install and edit their dashboards.
package owners

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

const (
	// installers is how many teams install at once.
	installers = 4
	// Platform owns the service dashboard, and those of the teams that are no owners themselves.
	Platform = "platform"
)

// Company is the teams of a model, and the cluster that they use.
type Company struct {
	Model fleet.Model
	// Owners is how many teams, from the first on, install their dashboards under their own names. Any other owns only the panel that it adds.
	Owners int
	// Terrace is the binary, and Certs the admin's folder, if the cluster has one.
	Terrace, Certs string
	Engines        []string
	// Dir gets a folder of dashboards for each owner.
	Dir string
}

// Command runs a command of terrace that takes an engine's address.
func (c Company) Command(ctx context.Context, args ...string) ([]byte, error) {
	args = append(args, "--url", c.Engines[0])
	if c.Certs != "" {
		args = append(args, "--certs", c.Certs)
	}
	return rig.Command(ctx, c.Terrace, args...)
}

// save writes a file of an owner, and returns the owner's folder.
func (c Company) save(owner, name string, text []byte) (folder string, err error) {
	folder = filepath.Join(c.Dir, owner)
	err = os.MkdirAll(folder, 0o755)
	if err != nil {
		return "", err
	}
	return folder, os.WriteFile(filepath.Join(folder, name), text, 0o644)
}

// Install writes a file of an owner, and installs all that the owner has.
func (c Company) Install(ctx context.Context, owner, name string, text []byte, flags ...string) error {
	folder, err := c.save(owner, name, text)
	if err != nil {
		return err
	}
	return c.install(ctx, folder, flags...)
}

func (c Company) install(ctx context.Context, folder string, flags ...string) error {
	_, err := c.Command(ctx, append([]string{"plan", "install", "--owner", filepath.Base(folder), folder}, flags...)...)
	return err
}

// Write writes the service dashboard and those of the teams from a rank on, into a folder of that name.
func (c Company) Write(name string, from int) (folder string, err error) {
	for rank := from; rank < c.Model.Company; rank++ {
		team := c.Model.Team(rank)
		_, err = c.save(name, team.Name+".json", team.Dashboard())
		if err != nil {
			return "", err
		}
	}
	return c.save(name, "service.json", fleet.ServiceDashboard())
}

// InstallAll returns once every dashboard is admitted.
func (c Company) InstallAll(ctx context.Context) error {
	folder, err := c.Write(Platform, c.Owners)
	if err != nil {
		return err
	}
	err = c.install(ctx, folder)
	if err != nil {
		return err
	}
	teams, ctx := errgroup.WithContext(ctx)
	teams.SetLimit(installers)
	for rank := range c.Owners {
		teams.Go(func() error {
			team := c.Model.Team(rank)
			return c.Install(ctx, team.Name, team.Name+".json", team.Dashboard())
		})
	}
	return teams.Wait()
}

// AwaitSummaries sends a request at intervals, until it is answered from summaries. It returns that answer.
func (c Company) AwaitSummaries(ctx context.Context, every time.Duration, request func(now time.Time) load.Request) (load.Answer, []byte, error) {
	client := load.NewClient()
	defer client.Close()
	for why := "it was never answered"; ; {
		var body bytes.Buffer
		var envelope check.Envelope
		answer := client.Ask(ctx, c.Engines, request(time.Now()), &body)
		err := json.Unmarshal(body.Bytes(), &envelope)
		switch {
		case err != nil:
		case answer.Status != http.StatusOK || envelope.Terrace == nil:
			why = envelope.Error
		case envelope.Terrace.Source == "summary":
			return answer, body.Bytes(), nil
		default:
			why = envelope.Terrace.Reason
		}
		if !await.Sleep(ctx, every) {
			return answer, nil, fmt.Errorf("%s did not come from summaries in time: %s", answer.Expr, why)
		}
	}
}
