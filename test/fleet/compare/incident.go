//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
)

// slowMilliseconds is how long VictoriaMetrics must take for a query before it counts that Terrace is slower.
const slowMilliseconds = 100

// asker times first askings on one system.
type asker struct {
	*system
	client *load.Client
	log    *load.Log
}

// askings are one system's figures for a set of questions.
type askings struct {
	// milliseconds has the times of each question, and series the size of its last answer.
	milliseconds map[string][]float64
	series       map[string]int
	// seconds is the processor time of all its processes, for all rounds.
	seconds float64
}

// incident times queries that no plan has, one at a time, beside VictoriaMetrics without its cache of results.
// All of Terrace, with every agent, shares the cores that VictoriaMetrics has. Nothing is written meanwhile.
func (b *bench) incident(ctx context.Context) error {
	terrace, err := b.terrace(ctx, "terrace", b.Hosts, 2, nil)
	if err != nil {
		return err
	}
	victoria, err := b.victoriaOn(ctx, nil, "victoria", "-search.disableCache")
	if err != nil {
		return err
	}
	terrace.serving = terrace.pids()
	end := time.Now()
	start := end.Add(-85 * time.Minute)
	if err := together(
		func() error { return b.load(ctx, terrace, b.full(), b.Hosts, start) },
		func() error { return b.load(ctx, victoria, b.full(), b.Hosts, start) },
	); err != nil {
		return err
	}
	if err := errors.Join(settle(ctx, victoria), untilQuiet(ctx, terrace, victoria), b.focus(terrace, victoria)); err != nil {
		return err
	}
	answers, err := load.CreateLog(filepath.Join(b.dir, "answers"))
	if err != nil {
		return err
	}
	defer answers.Close()
	c := load.NewClient()
	defer c.Close()
	askers := [2]asker{{terrace, c, answers}, {victoria, c, load.Timings()}}
	for _, a := range askers {
		// This opens the connections, and reads a metric that no question does.
		if _, err := askOnce(ctx, c, a.system, load.Instant("count(up)", end)); err != nil {
			return err
		}
	}
	if err := b.timeQuestions(ctx, "tuned", fleet.Incident(), askers, end); err != nil {
		return err
	}
	if err := b.timeQuestions(ctx, "held_out", fleet.HeldOut(), askers, end); err != nil {
		return err
	}
	return b.checkQuestions(ctx, askers[0])
}

// untilQuiet waits, for a minute at most, until the systems have digested their load.
func untilQuiet(ctx context.Context, systems ...*system) error {
	var pids []int
	for _, s := range systems {
		pids = append(pids, s.serving...)
	}
	for range 30 {
		before, _ := usage(pids...)
		await.Sleep(ctx, 2*time.Second)
		if after, _ := usage(pids...); after-before < 0.5 {
			break
		}
	}
	return ctx.Err()
}

// timeQuestions asks both systems the same requests in turn. Each round has steps that no other has.
func (b *bench) timeQuestions(ctx context.Context, set string, questions []fleet.Question, askers [2]asker, end time.Time) error {
	questions = slices.DeleteFunc(questions, func(q fleet.Question) bool { return q.Range > time.Hour })
	random := rand.New(rand.NewPCG(b.Seed, 2))
	var all [2]askings
	for i := range all {
		all[i] = askings{milliseconds: map[string][]float64{}, series: map[string]int{}}
	}
	for range b.Rounds {
		var requests []load.Request
		for _, q := range questions {
			phase := load.NewPhase(random)
			requests = append(requests, load.Question(q, end.Add(-time.Minute-phase), phase))
		}
		for i, a := range askers {
			if err := a.pass(ctx, requests, &all[i]); err != nil {
				return err
			}
		}
	}
	var ratios, ours, theirs []float64
	slower, slowerOnSlow := 0, 0
	for _, q := range questions {
		t, v := percentile(all[0].milliseconds[q.Name], 50), percentile(all[1].milliseconds[q.Name], 50)
		b.print(set+"/"+q.Name, "ms=%.0f victoria=%.0f", t, v)
		if t, v := all[0].series[q.Name], all[1].series[q.Name]; t != v {
			log.Printf("%s has %d series from Terrace, and %d from VictoriaMetrics", q.Name, t, v)
		}
		ratios, ours, theirs = append(ratios, v/t), append(ours, t), append(theirs, v)
		if t > v {
			slower++
			if v > slowMilliseconds {
				slowerOnSlow++
			}
		}
	}
	rounds := float64(b.Rounds)
	b.print(set, "times_faster=%.2f ms=%.0f victoria=%.0f cpu_s=%.2f victoria_cpu_s=%.2f cpu_share=%.2f slower=%d slower_over_100ms=%d of=%d",
		percentile(ratios, 50), percentile(ours, 50), percentile(theirs, 50), all[0].seconds/rounds, all[1].seconds/rounds,
		all[0].seconds/all[1].seconds, slower, slowerOnSlow, len(questions))
	return nil
}

// pass asks each request once. Its processor time includes a second after the last, for the garbage that they left.
func (a asker) pass(ctx context.Context, requests []load.Request, into *askings) error {
	before, _ := usage(a.serving...)
	for _, r := range requests {
		var body bytes.Buffer
		r.Stats = a.checked
		answer := a.client.Ask(ctx, []string{a.query}, a.rewrite(r), &body)
		answer.Intended = answer.Sent
		if answer.Status != http.StatusOK {
			return fmt.Errorf("%s answered %s with %d %s %.300s", a.name, r.Expr, answer.Status, answer.Failure, &body)
		}
		var response check.Response
		if err := errors.Join(json.Unmarshal(body.Bytes(), &response), a.log.Add(answer, body.Bytes())); err != nil {
			return err
		}
		// A subquery's steps are the same in every round, so only the first round asks it anew.
		if t := response.Terrace; t == nil || t.Stats == nil || t.Stats.Reused == 0 {
			into.milliseconds[r.Panel] = append(into.milliseconds[r.Panel], float64(answer.Ended-answer.Sent)/1000)
		}
		into.series[r.Panel] = len(response.Data.Result)
	}
	await.Sleep(ctx, time.Second)
	after, _ := usage(a.serving...)
	into.seconds += after - before
	return ctx.Err()
}

// checkQuestions fails unless all of Terrace's answers were right. Where the checker has no rule, the raw store must agree.
func (b *bench) checkQuestions(ctx context.Context, terrace asker) error {
	if err := b.moveDriver(b.cores.all); err != nil {
		return err
	}
	report, err := terrace.check(ctx, []*load.Log{terrace.log})
	if err != nil {
		return err
	}
	byStore := 0
	for _, r := range report.Results {
		if r.Verdict != check.Right {
			log.Print(report)
			return errors.New("not every answer of Terrace was right")
		}
		if !r.Checked {
			if err := terrace.compareWithStore(ctx, r.Answer); err != nil {
				return err
			}
			byStore++
		}
	}
	b.print("answers", "right_by_checker=%d right_by_store=%d", len(report.Results)-byStore, byStore)
	return nil
}

func (a asker) compareWithStore(ctx context.Context, answer *load.Answer) error {
	r := answer.Request
	r.Source = "store"
	want, err := askOnce(ctx, a.client, a.system, r)
	if err != nil {
		return err
	}
	body, err := a.log.Body(answer.Body)
	if err != nil {
		return err
	}
	var got check.Response
	if err := json.Unmarshal(body, &got); err != nil {
		return err
	}
	if !want.Agrees(&got) {
		return fmt.Errorf("the raw store has another answer to %s", r.Expr)
	}
	return nil
}
