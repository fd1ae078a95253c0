package main

import (
	"context"
	"path/filepath"

	"github.com/alecthomas/kong"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/protocol/catalog"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/agent"
	"github.com/pellucid-freight/terrace/internal/role/aggregator"
	"github.com/pellucid-freight/terrace/internal/role/controller"
	"github.com/pellucid-freight/terrace/internal/role/controller/replica"
	"github.com/pellucid-freight/terrace/internal/role/engine"
	"github.com/pellucid-freight/terrace/internal/role/raw"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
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

func (f tierFlags) run(ctx context.Context, role wire.Role, run func(context.Context, *node.Node, *controlapi.Client, *rawclient.Remote) error) error {
	for _, address := range f.Controllers {
		if err := checkURL("each of --controllers", address); err != nil {
			return err
		}
	}
	return node.Run(ctx, role, f.Node, func(ctx context.Context, n *node.Node) error {
		store, err := dialRaw(n, f.Raw)
		if err != nil {
			return err
		}
		controller := &controlapi.Client{Transport: n.Transport, URLs: f.Controllers}
		identity := catalog.NewStoreIdentity(controller, statefile.File[string](filepath.Join(n.Dir, "raw-store")), n.Log)
		store.Bind(identity.Get)
		if role != wire.Agent { // an agent reads the store as it starts
			go identity.Learn(ctx)
		}
		return run(ctx, n, controller, store)
	})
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
	return c.run(ctx, wire.Agent, func(ctx context.Context, n *node.Node, controller *controlapi.Client, raw *rawclient.Remote) error {
		return agent.Run(ctx, n, controller, raw, c.Config)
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
	return c.run(ctx, wire.Aggregator, func(ctx context.Context, n *node.Node, controller *controlapi.Client, raw *rawclient.Remote) error {
		return aggregator.Run(ctx, n, controller, raw, c.Config)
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
	return c.run(ctx, wire.Engine, func(ctx context.Context, n *node.Node, controller *controlapi.Client, raw *rawclient.Remote) error {
		return engine.Run(ctx, n, controller, raw, c.Config)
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
			c.Config.TLS = replica.TLS{CertFile: own.File, KeyFile: own.File, CAFile: own.CAFile, Name: certs.HostName(wire.Controller), Authorities: own.Authorities}
		}
		return controller.Run(ctx, n, store, c.Config)
	})
}

type rawCommand struct {
	nodeFlags
	Config raw.Config `embed:""`
}

func (c rawCommand) Run(ctx context.Context) error {
	if err := setCeiling(&c.Node, 0, rawCeiling()); err != nil {
		return err
	}
	return node.Run(ctx, wire.Raw, c.Node, func(ctx context.Context, n *node.Node) error { return raw.Run(ctx, n, c.Config) })
}
