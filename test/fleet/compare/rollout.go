//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
)

// spent is what a linked system has used so far.
type spent struct {
	at time.Time
	// received is the bytes that have reached the engines' machines.
	received                     int64
	agents, aggregators, engines float64
}

func (s *system) spent() (now spent, err error) {
	for _, m := range s.machines {
		bytes, failure := m.Received()
		now.received, err = now.received+bytes, errors.Join(err, failure)
	}
	now.agents, _ = usage(s.role("agent")...)
	now.aggregators, _ = usage(s.role("aggregator")...)
	now.engines, _ = usage(s.serving...)
	now.at = time.Now()
	return now, err
}

// printSpent records what has been used since before. Processor time is in seconds.
func (b *bench) printSpent(s *system, name string, before spent) error {
	now, err := s.spent()
	b.print(s.name+"/"+name, "seconds=%.1f mb_in=%.1f agents=%.1f aggregators=%.1f engines=%.1f", now.at.Sub(before.at).Seconds(),
		float64(now.received-before.received)/1e6, now.agents-before.agents, now.aggregators-before.aggregators, now.engines-before.engines)
	return err
}

// steady measures a minute in which nobody queries, so that all the bytes into engines are those of keeping up.
func (b *bench) steady(ctx context.Context, s *system) error {
	before, err := s.spent()
	await.Sleep(ctx, time.Minute)
	return errors.Join(err, b.printSpent(s, "steady", before))
}

// rollout builds the same plan again. It records when the new generation first gives a day's graph, and when it serves everything.
func (b *bench) rollout(ctx context.Context, s *system) error {
	client := load.NewClientAt(b.client.Dial)
	defer client.Close()
	generation := func() uint64 {
		var body bytes.Buffer
		var answer struct{ Terrace check.Terrace }
		r := load.Range(`sum(rate(http_requests_total[300s]))`, time.Now(), b.Day, time.Minute)
		r.Source = "summary"
		client.Ask(ctx, []string{s.query}, r, &body)
		if json.Unmarshal(body.Bytes(), &answer) != nil || answer.Terrace.Generation == nil {
			return 0
		}
		return *answer.Terrace.Generation
	}
	old, dir := generation(), filepath.Join(b.dir, s.name)
	before, err := s.spent()
	err = errors.Join(err, s.engines[0].Rebuild(ctx, "--certs", filepath.Join(dir+"-certs", "admin"), dir+".yaml"))
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for generation() <= old {
			if !await.Sleep(ctx, 250*time.Millisecond) {
				return ctx.Err()
			}
		}
		return b.printSpent(s, "day_graphs", before)
	})
	group.Go(func() error { return errors.Join(s.wait(ctx), b.printSpent(s, "all_steps", before)) })
	return group.Wait()
}
