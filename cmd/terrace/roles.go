package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/protocol/lineage"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/agent"
	"github.com/pellucid-freight/terrace/internal/role/aggregator"
	"github.com/pellucid-freight/terrace/internal/role/controller"
	"github.com/pellucid-freight/terrace/internal/role/controller/replica"
	"github.com/pellucid-freight/terrace/internal/role/engine"
	"github.com/pellucid-freight/terrace/internal/role/raw"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// nodeFlags are those of every role.
type nodeFlags struct {
	File kong.ConfigFlag `name:"config" placeholder:"FILE" help:"YAML file whose keys are these flags' names."`
	Node node.Config     `embed:""`
}

// tierFlags are those of the three tiers.
type tierFlags struct {
	nodeFlags
	Controllers []string         `required:"" placeholder:"URL" help:"Addresses of the controller's replicas: with --certs, those of their peer ports."`
	Raw         rawclient.Config `embed:""`
}

func dialRaw(n *node.Node, cfg rawclient.Config) (*rawclient.Remote, error) {
	if n.Credential != nil {
		cfg.Secure = n.Credential.SecureTo(wire.Raw)
	}
	return rawclient.Dial(cfg)
}

type agentCommand struct {
	tierFlags
	Config agent.Config `embed:""`
}

func (c agentCommand) Run(ctx context.Context) error {
	if err := setCeiling(&c.Node, c.Config.Memory, agentHeadroom); err != nil {
		return err
	}
	agent.TuneRuntime(ctx, int64(c.Config.Memory), int64(c.Node.MaxMemory))
	forsake := func(dir string) error { return agent.Forsake(agent.Folder{Path: dir, Log: slog.Default()}) }
	return c.run(ctx, wire.Agent, forsake, func(ctx context.Context, n *node.Node, tracker *lineage.Tracker, raw *rawclient.Remote) error {
		c.Config.Lineage = tracker
		return agent.Run(ctx, n, tracker.Controller, raw, c.Config)
	})
}

type aggregatorCommand struct {
	tierFlags
	Config aggregator.Config `embed:""`
}

func (c aggregatorCommand) Run(ctx context.Context) error {
	if err := setCeiling(&c.Node, c.Config.Memory, aggregatorHeadroom); err != nil {
		return err
	}
	return c.run(ctx, wire.Aggregator, aggregator.Forsake, func(ctx context.Context, n *node.Node, tracker *lineage.Tracker, raw *rawclient.Remote) error {
		c.Config.Lineage = tracker
		return aggregator.Run(ctx, n, tracker.Controller, raw, c.Config)
	})
}

type engineCommand struct {
	tierFlags
	Config engine.Config `embed:""`
}

func (c engineCommand) Run(ctx context.Context) error {
	if err := setCeiling(&c.Node, c.Config.Memory, engineHeadroom); err != nil {
		return err
	}
	return c.run(ctx, wire.Engine, engine.Forsake, func(ctx context.Context, n *node.Node, tracker *lineage.Tracker, raw *rawclient.Remote) error {
		c.Config.Lineage = tracker
		return engine.Run(ctx, n, tracker.Controller, raw, c.Config)
	})
}

type controllerCommand struct {
	nodeFlags
	Raw    rawclient.Config  `embed:""`
	Config controller.Config `embed:""`
}

func (c controllerCommand) Run(ctx context.Context) error {
	if err := setCeiling(&c.Node, 0, controllerCeiling); err != nil {
		return err
	}
	return node.Run(ctx, wire.Controller, c.Node, func(ctx context.Context, n *node.Node) error {
		store, err := dialRaw(n, c.Raw)
		if err != nil {
			return err
		}
		if own := n.Credential; own != nil {
			pair, authorities, err := own.UsableFiles()
			if err != nil {
				return err
			}
			c.Config.TLS = replica.TLS{CertFile: pair, KeyFile: pair, CAFile: authorities, Name: certs.HostName(wire.Controller), Authorities: own.Authorities}
		}
		began := time.Now()
		c.Config.DiskFailed = func(cause error) {
			n.Log.Error("The controller cannot use its disk, and starts again until it can", "err", cause)
			if await.Sleep(ctx, time.Until(began.Add(startAgainEvery))) {
				n.Log.Error("Cannot start again", "err", startAgain())
			}
		}
		return controller.Run(ctx, n, store, c.Config)
	})
}

const startAgainEvery = 3 * time.Second

// startAgain runs the program afresh in this process, and returns only if it cannot.
func startAgain() error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, os.Environ()) //nolint:gosec // it is this program, with its own arguments
}

type rawCommand struct {
	nodeFlags
	Config raw.Config `embed:""`
}

func (c rawCommand) Run(ctx context.Context) error {
	if err := setCeiling(&c.Node, 0, rawCeiling()); err != nil {
		return err
	}
	return node.Run(ctx, wire.Raw, c.Node, func(ctx context.Context, n *node.Node) error {
		err := raw.Run(ctx, n, c.Config)
		if errors.Is(err, raw.ErrDamaged) && ctx.Err() == nil {
			n.Log.Error("Starting again", "err", err)
			return errors.Join(err, startAgain())
		}
		return err
	})
}
