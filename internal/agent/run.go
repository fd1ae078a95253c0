package agent

import (
	"context"

	"github.com/alecthomas/units"

	"github.com/pellucid-freight/terrace/internal/control"
	"github.com/pellucid-freight/terrace/internal/node"
	"github.com/pellucid-freight/terrace/internal/rawstore"
	"github.com/pellucid-freight/terrace/internal/remotewrite"
)

// Config is an agent's flags.
type Config struct {
	Memory units.Base2Bytes `default:"48MiB" help:"Summary memory. A plan that reserves more on this agent is refused."`
}

// Run is the agent role. It returns when ctx ends.
func Run(ctx context.Context, n *node.Node, controller *control.Client, raw rawstore.Store, cfg Config) error {
	syncer, ok := raw.(interface{ Syncs() bool })
	a := New(Options{
		ID: n.ID, Region: n.Region, URL: n.URL, Budget: int64(cfg.Memory),
		Disk: Folder{Path: n.Dir, Log: n.Log},
		Raw:  raw, Foreign: ok && !syncer.Syncs(),
		Enrol: func(ctx context.Context, request control.EnrolRequest) (control.EnrolReply, error) {
			return control.Ask(ctx, controller, control.Enrol, request)
		},
		Log: n.Log, Metrics: n.Metrics,
	})
	receiver := remotewrite.Handler(a.Write, remotewrite.Limits{})
	if err := n.Metrics.Register(receiver); err != nil {
		return err
	}
	n.Public.Handle("/api/v1/write", receiver)
	a.Serve(n.Peers)
	n.SetReady(a.Ready)
	return a.Run(ctx)
}
