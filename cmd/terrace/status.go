package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

type waitCommand struct {
	engineFlags
	Timeout time.Duration `default:"10m" help:"How long to wait."`
}

// progressEvery is how often a long wait says what it is waiting for.
const progressEvery = 5 * time.Second

func (c waitCommand) Run(ctx context.Context) error {
	client, err := c.client()
	if err != nil {
		return err
	}
	generation, err := awaitServing(ctx, client, c.Timeout)
	switch {
	case err == nil && generation == 0:
		fmt.Println("No plan is installed, so every answer comes from raw.")
	case err == nil:
		fmt.Printf("Generation %d serves, and is up to date.\n", generation)
	case ctx.Err() != nil:
		return errors.New("stopped waiting; the cluster carries on")
	}
	return err
}

// awaitServing returns the newest generation once it serves and is up to date. It shows progress, and outlasts a restart.
func awaitServing(ctx context.Context, client admin.Client, timeout time.Duration) (generation uint64, err error) {
	deadline := time.Now().Add(timeout)
	ctx, cancel := context.WithDeadline(ctx, deadline.Add(5*time.Second))
	defer cancel()
	go showProgress(ctx, client)
	for {
		waited, err := client.Wait(ctx, max(0, time.Until(deadline)))
		switch {
		case err == nil, wire.Is(err, wire.Invalid), wire.Is(err, wire.Denied):
			return waited.Generation, err
		case time.Until(deadline) < time.Second || ctx.Err() != nil:
			return 0, fmt.Errorf("not ready after %v: %w", timeout, err)
		}
		time.Sleep(250 * time.Millisecond) // the engine is restarting
	}
}

func showProgress(ctx context.Context, client admin.Client) {
	for await.Sleep(ctx, progressEvery) {
		_, err := client.Wait(ctx, time.Second)
		if err == nil {
			continue
		}
		lacking := cmp.Or(describeRollouts(ctx, client), err.Error())
		if ctx.Err() == nil {
			progress("Waiting: %s", lacking)
		}
	}
}

// describeRollouts gives the progress of the generations that are being built, and any problems. It is empty if none is known to be.
func describeRollouts(ctx context.Context, client admin.Client) string {
	status, err := client.Status(ctx)
	if err != nil {
		return ""
	}
	var parts []string
	for _, g := range status.Generations {
		building := g.State == plan.Staged || g.State == plan.Active && g.ReadySummaries < g.Summaries
		if building && g.Track != plan.Auto {
			parts = append(parts, fmt.Sprintf("generation %d has %s", g.Number, g.ReadyText()))
		}
	}
	if len(parts) == 0 {
		return ""
	}
	for _, p := range status.Problems {
		parts = append(parts, p.Message)
	}
	return strings.Join(parts, "; ")
}

type statusCommand struct {
	engineFlags
	JSON bool `help:"Print JSON."`
}

func (c statusCommand) Run(ctx context.Context) error {
	client, err := c.client()
	if err != nil {
		return err
	}
	status, err := client.Status(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(status)
	}
	return status.WriteText(os.Stdout)
}

type nodeCommands struct {
	Drain   nodeCommand `cmd:"" help:"Move a node's work to the others."`
	Undrain nodeCommand `cmd:"" help:"Give a drained node work again."`
	Remove  nodeCommand `cmd:"" help:"Forget a node that has stopped for good."`
}

type nodeCommand struct {
	engineFlags
	ID string `arg:"" help:"Id of an aggregator or an engine, or of an agent to remove."`
}

func (c nodeCommand) Run(ctx context.Context, command *kong.Context) error {
	client, err := c.adminClient(ctx)
	if err != nil {
		return err
	}
	action := command.Selected().Name
	err = client.Drain(ctx, admin.DrainRequest{Node: c.ID, Action: admin.Action(action)})
	if err == nil {
		fmt.Println(c.ID, map[string]string{
			"drain": "is draining. terrace status says when it can be stopped.", "undrain": "takes work again.", "remove": "is removed.",
		}[action])
	}
	return err
}
