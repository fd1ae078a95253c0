package trial

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// A World's bucket has twice as many logs as raw nodes, so a node that fails has logs for each of the others.
const bucketNodes, bucketLogs = 3, 6

// BootEmbeddedStore starts one raw node on a folder, and points the nodes to come at it.
func (w *World) BootEmbeddedStore() {
	w.Location = filepath.Join(string(w.Make("raw", East).Disk), store.Folder)
	w.bootStore()
}

// BootBucket starts a MinIO and some raw nodes on it, and points the nodes to come at them.
func (w *World) BootBucket() {
	w.server = buckettest.StartMinIO(w.T)
	w.Location, w.Fronts = w.server.NewLocation(w.T), map[*rig.Node]*buckettest.Front{}
	for range bucketNodes {
		w.MakeRaw()
	}
	w.bootStore()
}

// MakeRaw adds a raw node of the bucket, with a front of its own, and does not start it.
func (w *World) MakeRaw() *rig.Node {
	n := w.Make("raw", East)
	w.Fronts[n] = w.server.NewFront(w.T, w.Location)
	n.Flags = []string{"--bucket", w.Fronts[n].Location, "--logs", strconv.Itoa(bucketLogs)}
	return n
}

func (w *World) bootStore() {
	nodes := w.Nodes.Of("raw")
	w.Boot(nodes...)
	w.StoreFlags, w.RawQuery = []string{"--raw-url", strings.Join(nodes.URLs(), ",")}, nodes[0].URL
	var err error
	w.Store, err = storeapi.NewClient(storeapi.Config{Addresses: nodes.URLs(), HTTP: node.PeerClient(nil)})
	w.Must(err)
}

// Logs returns the status of every log, the catalog's last, once each has an owner that answers.
func (w *World) Logs() (logs []storeapi.LogStatus) {
	w.T.Helper()
	w.Await("the store gives its status", func() (err error) {
		ctx, cancel := context.WithTimeout(w.T.Context(), 10*time.Second)
		defer cancel()
		logs, err = w.Store.Status(ctx)
		return err
	})
	return logs
}

// Gaps returns those that no admin has cleared.
func (w *World) Gaps() (gaps []objectlog.Gap) {
	w.T.Helper()
	for _, log := range w.Logs() {
		gaps = append(gaps, log.Gaps...)
	}
	return gaps
}

// AwaitShares waits until no raw node has two logs of samples more than another.
func (w *World) AwaitShares() {
	w.T.Helper()
	nodes := w.Nodes.Of("raw")
	w.Await("the raw nodes share the logs", func() error {
		shares := make([]int, len(nodes))
		for _, log := range w.Logs() {
			if log.Log != objectlog.Catalog {
				shares[slices.Index(nodes, w.OwnerOf(log))]++
			}
		}
		if slices.Max(shares)-slices.Min(shares) > 1 {
			return fmt.Errorf("they have %v", shares)
		}
		return nil
	})
}

// OwnerOf returns the raw node that a log's status names.
func (w *World) OwnerOf(log storeapi.LogStatus) *rig.Node {
	return w.Nodes.Where(func(n *rig.Node) bool { return n.ID == log.Owner.ID })[0]
}
