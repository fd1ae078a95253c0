package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/agent/scraper"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	scrapesFolder       = "scrapes"
	defaultScrapeBuffer = 256 << 20
)

// startScraping adds the scraper to a group, if there is a configuration, and has SIGHUP and /-/reload read that again.
func (a *Agent) startScraping(ctx context.Context, group *errgroup.Group, n *node.Node, cfg Config) error {
	reload := func() error { return errors.New("this agent has no --scrape-config to reload") }
	if cfg.ScrapeConfig != "" {
		s, err := scraper.New(ctx, scraper.Options{
			Config: cfg.ScrapeConfig, Dir: filepath.Join(n.Dir, scrapesFolder), BufferBytes: cmp.Or(int64(cfg.ScrapeBuffer), defaultScrapeBuffer),
			Source: a.scrapedSource, Write: a.writeScraped, Newest: a.newestScraped,
			Account: n.Memory, Log: n.Log, Metrics: n.Metrics,
		})
		if err != nil {
			return fmt.Errorf("--scrape-config: %w", err)
		}
		reload = s.Reload
		group.Go(func() error { return s.Run(ctx) })
	}

	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	group.Go(func() error {
		defer signal.Stop(hangUps)
		for {
			select {
			case <-ctx.Done():
				return nil
			case <-hangUps:
				_ = reload() // It logs its failure.
			}
		}
	})
	serve := func(w http.ResponseWriter, r *http.Request) {
		if err := reload(); err != nil {
			// Whoever may write may reload, but the cause can quote the file.
			if cfg.ScrapeConfig != "" && wire.Permit(r, wire.Admin) != nil {
				err = errors.New("the agent's log says why")
			}
			http.Error(w, "failed to reload: "+err.Error(), http.StatusInternalServerError)
		}
	}
	n.Public.HandleFunc("POST /-/reload", serve)
	n.Public.HandleFunc("PUT /-/reload", serve)
	return nil
}

// scrapedSourceLabel is the label that names the agent in what it scrapes. An agent that has never reached a controller
// scrapes all the same, and takes it to be the default.
func (a *Agent) scrapedSourceLabel() string {
	if a.isRecovered() {
		return a.sourceLabels[0]
	}
	// Recovery needs the raw store, and scrapes go on without it.
	file, _ := a.opts.Disk.Read(stateFile)
	if s, err := unseal[state](file); err == nil && len(s.SourceLabels) > 0 {
		return s.SourceLabels[0]
	}
	return plan.DefaultSourceLabels()[0]
}

// scrapedSource is the label that withOwnSource adds. Until recovery a clone does not know that it is one.
func (a *Agent) scrapedSource() labels.Label {
	source := labels.Label{Name: a.scrapedSourceLabel(), Value: a.opts.ID}
	if a.isRecovered() {
		source.Value = a.ownSource()
	}
	return source
}

// writeScraped is Write for the agent's own scrapes.
func (a *Agent) writeScraped(ctx context.Context, series []rawclient.Series) ([]rawclient.Refusal, error) {
	if err := a.awaitRecovery(ctx); err != nil {
		return nil, err
	}
	return a.Write(ctx, a.withOwnSource(series))
}

// newestScraped implements scraper.Options.Newest from the agent's own copy, which recovery brings level with its log.
func (a *Agent) newestScraped(ctx context.Context, series []rawclient.Series) ([]int64, error) {
	if err := a.awaitRecovery(ctx); err != nil {
		return nil, err
	}
	newest, span := make([]int64, len(series)), pane.Span{From: rawclient.Hull(series).From, To: rawclient.EndOfTime}
	err := a.local.use(func(store Samples) error {
		held, err := rawclient.Compare(ctx, store, a.withOwnSource(series), span, true)
		for i, h := range held {
			newest[i] = h.Newest
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("cannot read the newest samples of scraped series: %w", err)
	}
	return newest, nil
}

// withOwnSource names the source of scraped series. Every host may have a target called localhost:9100,
// so only the first source label names another source here. A series without it is the agent's own.
func (a *Agent) withOwnSource(series []rawclient.Series) []rawclient.Series {
	series = slices.Clone(series)
	name, builder := a.scrapedSourceLabel(), labels.NewBuilder(labels.EmptyLabels())
	for i, s := range series {
		if !isEmpty(s) && s.Labels.Get(name) == "" {
			builder.Reset(s.Labels)
			series[i].Labels = builder.Set(name, a.ownSource()).Labels()
		}
	}
	return series
}
