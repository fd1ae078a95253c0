package store

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/enrolment"
	"github.com/pellucid-freight/terrace/internal/protocol/trust"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/location"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// Folder is the store's folder within a node's data directory, unless the node is given a bucket.
const Folder = "store"

// Run is the role: it serves a Node in a process until ctx ends.
func Run(ctx context.Context, process *node.Node, config Config) error {
	var started atomic.Pointer[Node] // Enrolments do not wait for the bucket.
	otherNodes := func() []string { return started.Load().otherNodes() }
	enrolment.Serve(process.Peers, process.Credential, enrolment.Others{Transport: process.Transport, URLs: otherNodes}, process.Log)
	trust.Serve(process.Peers, process.Credential)
	objects, err := location.Open(ctx, cmp.Or(config.Bucket, filepath.Join(process.Dir, Folder)))
	if err != nil {
		return fmt.Errorf("opening the store's bucket: %w", err)
	}
	defer objects.Close()
	n, err := Start(Env{
		Self:       objectlog.Owner{ID: process.ID, Address: process.URL},
		Dir:        process.Dir,
		Bucket:     objects,
		NeedsStore: bucket.IsExclusive(objects) && !config.NewStore,
		HTTP:       node.StoreClient(process.Credential),
		Credential: process.Credential,
		Account:    process.Memory,
		Logger:     process.Log,
	}, config)
	if err != nil {
		return err
	}
	defer n.Close()
	started.Store(n)
	n.Register(process.Public, process.Metrics)
	n.running.Go(func() { n.client.FollowSplits(n.ctx) })
	follower := &trust.Follower{Credential: process.Credential, Client: n.env.HTTP, RawURLs: n.otherNodes, Log: process.Log}
	n.running.Go(func() { follower.Run(n.ctx) })
	process.BeforeStop(n.Leave)
	process.SetReady(n.Ready)
	return n.Wait(ctx)
}

// Register serves the node's calls and its routes for users on a mux.
func (n *Node) Register(mux *http.ServeMux, registry prometheus.Registerer) {
	registry.MustRegister(n.metrics)
	n.serveCalls(wire.HTTPServer{Mux: mux})
	n.serveQueries(wire.HTTPServer{Mux: mux})
	n.serveUsers(mux, registry)
}
