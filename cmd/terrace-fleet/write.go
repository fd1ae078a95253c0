package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/fleet/rig"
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
	Record     string        `help:"File for the record of what was sent and acknowledged." required:""`
}

func (c *writeCommand) Run(ctx context.Context) error {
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
	config := fleet.WriterConfig{Model: c.Model, From: c.HostsFrom, To: c.HostsTo, Protocol: c.Protocol, Start: time.Now().Add(-c.History)}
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
	w, err := fleet.NewWriter(config)
	if err != nil {
		return err
	}
	// Saved first too, so that a bad path costs no run.
	if err := w.Record().Save(record); err != nil {
		return err
	}
	if err = c.loadHistory(ctx, w); err == nil {
		live, cancel := context.WithTimeout(ctx, c.Duration)
		defer cancel()
		err = w.Live(live)
	}
	log.Printf("%s: %+v", record, w.Stats())
	return errors.Join(err, w.Record().Save(record))
}
