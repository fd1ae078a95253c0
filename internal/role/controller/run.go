package controller

import (
	"context"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/role/controller/replica"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// Config is the settings of a controller replica.
type Config struct {
	ReplicaURL string            `name:"replica-url" placeholder:"URL" help:"Where this replica listens for the other replicas. The default is its entry in --cluster."`
	Cluster    map[string]string `name:"cluster" required:"" mapsep:"," placeholder:"ID=URL,..." help:"The id and replica URL of every replica, this one included. Use three, or one."`
	Options    `embed:""`
	// TLS secures the traffic between replicas, whose URLs must then be https.
	TLS replica.TLS `kong:"-"`
	// DiskFailed is that of replica.Config.
	DiskFailed func(error) `kong:"-"`
}

// Run runs a replica with its own embedded etcd until the context ends.
func Run(ctx context.Context, n *node.Node, raw rawclient.Store, cfg Config) error {
	c := newController(n, raw, cfg.Options)
	c.cluster = cfg.Cluster
	r, err := replica.New(replica.Config{
		ID: n.ID, Dir: filepath.Join(n.Dir, "etcd"), ListenURL: cfg.ReplicaURL, Cluster: cfg.Cluster, TLS: cfg.TLS, Log: n.Log,
		Vouched: func() bool { return c.replica.trouble() == nil }, DiskFailed: cfg.DiskFailed,
	})
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.Run(ctx) })
	group.Go(func() error { return c.serve(ctx, r) })
	return group.Wait()
}
