// Package owners plays the teams of a company as they install and edit their dashboards.
package owners

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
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
	// Owners is how many teams, from the first on, install and edit under their own names.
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
func (c Company) Install(ctx context.Context, owner, name string, text []byte) error {
	folder, err := c.save(owner, name, text)
	if err != nil {
		return err
	}
	return c.install(ctx, folder)
}

func (c Company) install(ctx context.Context, folder string) error {
	_, err := c.Command(ctx, "plan", "install", "--owner", filepath.Base(folder), folder)
	return err
}

// Write writes every team's dashboard and the service dashboard, and returns their folder.
func (c Company) Write() (folder string, err error) {
	for rank := range c.Model.Company {
		team := c.Model.Team(rank)
		_, err = c.save(Platform, team.Name+".json", team.Dashboard())
		if err != nil {
			return "", err
		}
	}
	return c.save(Platform, "service.json", fleet.ServiceDashboard())
}

// InstallAll has Platform install every dashboard. The company moves in as a whole, so that there is one rollout.
func (c Company) InstallAll(ctx context.Context) error {
	folder, err := c.Write()
	if err != nil {
		return err
	}
	return c.install(ctx, folder)
}

// HandOver follows that rollout. The owners install their own dashboards, and Platform gives those up.
func (c Company) HandOver(ctx context.Context) error {
	folder, err := c.Write()
	if err != nil {
		return err
	}
	teams, running := errgroup.WithContext(ctx)
	teams.SetLimit(installers)
	for rank := range c.Owners {
		teams.Go(func() error {
			team := c.Model.Team(rank)
			name := team.Name + ".json"
			return errors.Join(c.Install(running, team.Name, name, team.Dashboard()), os.Remove(filepath.Join(folder, name)))
		})
	}
	err = teams.Wait()
	if err != nil {
		return err
	}
	return c.install(ctx, folder)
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
