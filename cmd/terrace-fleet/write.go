package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

type fleetFlags struct {
	fleet.Model `embed:""`
	History     time.Duration  `default:"1h"    help:"History to load first."`
	Protocol    fleet.Protocol `default:"mixed" enum:"1,2,mixed" help:"Version of Remote Write. With mixed, odd hosts use 2."`
	Patience    time.Duration  `default:"30m"   help:"Longest time for each step that has no duration of its own."`
}

// loadHistory sends the history, and then what became due meanwhile.
func (f fleetFlags) loadHistory(ctx context.Context, w *fleet.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, f.Patience)
	defer cancel()
	started := time.Now()
	go func() {
		for await.Sleep(ctx, saveEvery) {
			log.Printf("loading: %+v", w.Stats())
		}
	}()
	for range 2 {
		if err := w.Load(ctx, time.Now()); err != nil {
			return fmt.Errorf("loading history: %w", err)
		}
	}
	log.Printf("loaded %d samples in %.1fs, with %d retries", w.Stats().Samples, time.Since(started).Seconds(), w.Stats().Retries)
	return nil
}

type writeCommand struct {
	fleetFlags `embed:""`
	Endpoints  string        `help:"Endpoints file, whose agents are dealt to the hosts in turn." type:"existingfile"`
	URL        []string      `help:"Remote Write URLs, dealt to the hosts in turn."`
	Peer       []string      `help:"Remote Write URL of another system that gets all the same data. Its record is RECORD.peerN."`
	HostsFrom  int           `help:"First host."`
	HostsTo    int           `help:"Host after the last. The default is one host for each URL."`
	Duration   time.Duration `default:"5m" help:"How long to write live."`
	Ramp       time.Duration `help:"Start the hosts one by one over this long, each with no earlier data. Needs --history 0."`
	Thin       bool          `help:"Send a part of each host's series and scrapes, with all its pods and metrics."`
	Resume     bool          `help:"Carry on from the end of --record. Without --thin, thinned hosts become whole over --ramp."`
	Record     string        `help:"File for the record of what was sent and acknowledged." required:""`
}

// saveEvery is how often a writer logs its progress, and saves its record so far.
const saveEvery = 15 * time.Second

func (c *writeCommand) Run(ctx context.Context) error {
	if c.Ramp > 0 && c.History > 0 {
		return errors.New("loading history starts all hosts at once: give --history 0 with --ramp")
	}
	if c.Endpoints != "" {
		e, err := rig.ReadEndpoints(c.Endpoints)
		if err != nil {
			return err
		}
		c.URL = append(c.URL, e.WriteURLs()...)
	}
	if c.HostsTo == 0 {
		c.HostsTo = c.HostsFrom + len(c.URL)
	}
	config := fleet.WriterConfig{
		Model: c.Model, From: c.HostsFrom, To: c.HostsTo, Protocol: c.Protocol, Start: time.Now().Add(-c.History), Ramp: c.Ramp,
		// Live, one refusal must not end a long run for all hosts. Loading would only wait out its patience.
		Persist: c.History == 0, Thin: c.Thin,
	}
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return c.write(ctx, config, c.URL, c.Record) })
	// Version 1 is what every peer takes.
	peer := config
	peer.Protocol = fleet.V1
	for i, url := range c.Peer {
		g.Go(func() error { return c.write(ctx, peer, []string{url}, fmt.Sprintf("%s.peer%d", c.Record, i)) })
	}
	return g.Wait()
}

func (c *writeCommand) write(ctx context.Context, config fleet.WriterConfig, urls []string, record string) error {
	config.URLs = urls
	if c.Resume {
		earlier, err := fleet.ReadRecords(record)
		if err != nil {
			return err
		}
		config.After = earlier
	}
	w, err := fleet.NewWriter(config)
	if err != nil {
		return err
	}
	// Saved first too, so that a bad path costs no run.
	if _, err := saveSoFar(w, record); err != nil {
		return err
	}
	err = c.loadHistory(ctx, w)
	if err == nil {
		live, cancel := context.WithTimeout(ctx, c.Duration)
		var reporter sync.WaitGroup
		reporter.Go(func() { reportProgress(live, w, record) })
		err = w.Live(live)
		cancel()
		reporter.Wait()
	}
	stats := w.Stats()
	log.Printf("%s: %+v", record, stats)
	if stats.Refused > 0 {
		err = errors.Join(err, fmt.Errorf("good writes were refused %d times", stats.Refused))
	}
	return errors.Join(err, w.Record().Save(record))
}

func saveSoFar(w *fleet.Writer, path string) (*fleet.Record, error) {
	now := time.Now()
	record := w.Record()
	record.Until = now.UnixMicro()
	return record, record.Save(path)
}

func reportProgress(ctx context.Context, w *fleet.Writer, path string) {
	for before, since := w.Stats(), time.Now(); await.Sleep(ctx, saveEvery); {
		record, err := saveSoFar(w, path)
		if err != nil {
			log.Printf("saving the record so far: %v", err)
		}
		stats, now, retries := w.Stats(), time.UnixMicro(record.Until), ""
		if stats.Retries > before.Retries {
			retries = fmt.Sprintf("; %d retries, %d refused: %.200s", stats.Retries-before.Retries, stats.Refused-before.Refused, stats.LastRetry)
		}
		log.Printf("%.0f samples/s; %v%s", float64(stats.Samples-before.Samples)/now.Sub(since).Seconds(), record.Progress(since, now), retries)
		before, since = stats, now
	}
}
