package agent

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/signal"
	"sync"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
)

// reloads has a function for each file that the agent can read again. Each logs its own failure.
type reloads []func() error

func (all reloads) run() (err error) {
	for _, reload := range all {
		err = errors.Join(err, reload())
	}
	return err
}

// serve has SIGHUP and /-/reload read the files again.
func (all reloads) serve(ctx context.Context, group *errgroup.Group, n *node.Node) {
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	group.Go(func() error {
		defer signal.Stop(hangUps)
		for {
			select {
			case <-ctx.Done():
				return nil
			case <-hangUps:
				_ = all.run()
			}
		}
	})
	n.Public.Handle("POST /-/reload", all)
	n.Public.Handle("PUT /-/reload", all)
}

func (all reloads) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	err := all.run()
	switch {
	case len(all) == 0:
		err = errors.New("this agent has no --scrape-config or --relabel-config to reload")
	case err == nil:
		return
	case wire.Permit(r, wire.Admin) != nil:
		// Whoever may write may reload, but the cause can quote the file.
		err = errors.New("the agent's log says why")
	}
	http.Error(w, "failed to reload: "+err.Error(), http.StatusInternalServerError)
}

// startRelabeling gives a receiver the rules of a file, if there is one.
func startRelabeling(n *node.Node, receiver *remotewrite.Receiver, path string) (reloads, error) {
	if path == "" {
		return nil, nil
	}
	successful := prometheus.NewGauge(prometheus.GaugeOpts{
		Name: "terrace_agent_relabel_config_last_reload_successful", Help: "Whether the last read of --relabel-config worked.",
	})
	n.Metrics.MustRegister(successful)
	var mu sync.Mutex
	reload := func() error {
		mu.Lock()
		defer mu.Unlock()
		err := loadRelabeling(receiver, path)
		if err != nil {
			successful.Set(0)
			n.Log.Error("Cannot read the rules for relabelling", "file", path, "err", err)
			return fmt.Errorf("--relabel-config: %w", err)
		}
		successful.Set(1)
		return nil
	}
	return reloads{reload}, reload()
}

func loadRelabeling(receiver *remotewrite.Receiver, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return receiver.LoadRelabeling(file)
}
