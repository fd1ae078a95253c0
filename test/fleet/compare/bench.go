//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// bench is one run of one row.
type bench struct {
	options
	row, dir string
	cores    cores
	figures  *figures

	// client is the machine that loads come from. It is nil on loopback.
	client *rig.Machine

	// background ends with the row, and its failure ends the row.
	background *errgroup.Group
	mu         sync.Mutex
	systems    []*system
	phases     []*phase
	// cleanups run once the systems have stopped.
	cleanups []func() error
}

type draw = func(*rand.Rand, time.Time) load.Request

// phase is one timed load.
type phase struct {
	name     string
	rate     float64
	duration time.Duration
	draw     draw
	// even and giveUp are those of load.Config.
	even   bool
	giveUp time.Duration
	// during runs beside the load, until its context ends. If it returns first, the load ends too.
	during func(context.Context) error

	system     *system
	log        *load.Log
	began, end time.Time
	// mbit is what the client received each second.
	cores, mbit float64
}

func (b *bench) do(ctx context.Context, run func(*bench, context.Context) error) error {
	log.Printf("row %s, seed %d", b.row, b.Seed)
	if err := os.Mkdir(b.dir, 0o755); err != nil {
		return err
	}
	running, finished := context.WithCancel(ctx)
	b.background, running = errgroup.WithContext(running)
	err := run(b, running)
	finished()
	err = errors.Join(err, b.background.Wait(), b.moveDriver(b.cores.all))
	for _, s := range b.systems {
		err = errors.Join(err, s.stop())
	}
	for _, undo := range slices.Backward(b.cleanups) {
		err = errors.Join(err, undo())
	}
	err = errors.Join(err, b.report(ctx))
	if err != nil {
		return err
	}
	return os.RemoveAll(b.dir)
}

// print records one round of a figure, as fields of the form key=value.
func (b *bench) print(name, format string, args ...any) {
	fields := fmt.Sprintf(format, args...)
	log.Printf("%s/%s %s", b.row, name, fields)
	b.figures.add(b.row+"/"+name, fields)
}

// full is a fleet of full hosts.
func (b *bench) full() fleet.Model {
	m := fleet.DefaultModel()
	m.Seed = b.Seed
	return m
}

// thin is a fleet with all 500 services and few series, so that a day of it loads in minutes.
func (b *bench) thin() fleet.Model {
	m := b.full()
	m.Series, m.Even = 80, true
	return m
}

func (b *bench) moveDriver(set unix.CPUSet) error {
	runtime.GOMAXPROCS(set.Count())
	return rig.Pin(set, os.Getpid())
}

// focus gives the serving cores to the processes that answer in some systems, and moves all else away.
func (b *bench) focus(on ...*system) error {
	err := b.clear(b.cores.rest)
	for _, s := range on {
		err = errors.Join(err, rig.Pin(b.cores.serving, s.serving...))
	}
	return err
}

// clear moves the driver to its own cores, and every system to others.
func (b *bench) clear(others unix.CPUSet) error {
	err := b.moveDriver(b.cores.driver)
	for _, s := range b.systems {
		err = errors.Join(err, rig.Pin(others, s.pids()...))
	}
	return err
}

// drive sends a load to a system. Loads with the same seed ask the same questions.
func (b *bench) drive(ctx context.Context, s *system, p *phase, seed uint64) error {
	ctx, finished := context.WithCancel(ctx)
	defer finished()
	var beside errgroup.Group
	if p.during != nil {
		beside.Go(func() error { defer finished(); return p.during(ctx) })
	}
	c, engines := load.NewClientAt(b.client.Dial), []string{s.query}
	defer c.Close()
	if len(s.engines) > 0 {
		for _, e := range s.engines[1:] {
			engines = append(engines, e.Query[0])
		}
		c.Balanced(engines, silence)
	}
	before, _ := usage(s.serving...)
	p.system, p.began = s, time.Now()
	err := load.Drive(ctx, load.Config{
		Engines: engines, Client: c, PerSecond: p.rate, Even: p.even, GiveUp: p.giveUp, Duration: p.duration, Seed: seed,
		Draw: func(random *rand.Rand, now time.Time) load.Request { return s.rewrite(p.draw(random, now)) },
	}, p.log)
	after, _ := usage(s.serving...)
	p.end = time.Now()
	seconds := p.end.Sub(p.began).Seconds()
	p.cores, p.mbit = (after-before)/seconds, float64(c.Received())*8/1e6/seconds
	finished()
	return errors.Join(err, beside.Wait())
}

// warm sends a load that is not timed, and is not the one that will be.
func (b *bench) warm(ctx context.Context, s *system, rate float64, d draw) error {
	if err := b.focus(s); err != nil {
		return err
	}
	return b.drive(ctx, s, &phase{rate: rate, duration: b.Phase / 2, draw: d, log: load.Timings()}, b.Seed)
}

// time sends a timed load to a system on the serving cores.
func (b *bench) time(ctx context.Context, s *system, round int, p phase) error {
	if err := b.focus(s); err != nil {
		return err
	}
	return b.timeInPlace(ctx, s, round, p)
}

// timeInPlace moves no process. The answers of a system with a writer's record are kept, to be checked.
func (b *bench) timeInPlace(ctx context.Context, s *system, round int, p phase) (err error) {
	p.log = load.Timings()
	if s.checked {
		p.log, err = load.CreateLog(filepath.Join(b.dir, fmt.Sprintf("answers-%s-%s-%d", s.name, p.name, round)))
		if err != nil {
			return err
		}
	}
	if b.Profiles != "" && s.cluster != nil {
		b.background.Go(func() error { return b.profile(context.WithoutCancel(ctx), s, p.name, min(p.duration, b.Phase)) })
	}
	if err := b.drive(ctx, s, &p, xxhash.Sum64String(fmt.Sprint(b.Seed, round, p.name, p.rate))); err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.phases = append(b.phases, &p)
	log.Printf("%s/%s, unchecked: %s", s.name, p.name, p.figures(p.log.Answers(), nil))
	return ctx.Err()
}

func (b *bench) profile(ctx context.Context, s *system, name string, d time.Duration) error {
	// It ends early, since a process takes one profile at a time.
	profile, err := get(ctx, fmt.Sprintf("%s/debug/pprof/profile?seconds=%d", s.query, max(1, int(d.Seconds())-2)))
	if err != nil {
		log.Printf("no profile of %s: %v", name, err)
		return nil
	}
	return b.keep(s, name+".prof", profile)
}

func (b *bench) keep(s *system, name string, data []byte) error {
	if b.Profiles == "" {
		return nil
	}
	return os.WriteFile(filepath.Join(b.Profiles, b.row+"-"+s.name+"-"+name), data, 0o644)
}

// figures sums up a phase. An answer that failed, or that the checker rejected, never arrived.
func (p *phase) figures(answers []load.Answer, rejected map[*load.Answer]bool) string {
	latencies, bad := make([]float64, len(answers)), 0
	for i := range answers {
		a := &answers[i]
		latencies[i] = float64(a.Ended-a.Intended) / 1000
		if a.Status != http.StatusOK || rejected[a] {
			latencies[i] = math.Inf(1)
			bad++
		}
	}
	return fmt.Sprintf("p50=%.1f p99=%.1f cores=%.2f mbit=%.0f n=%d bad=%d", percentile(latencies, 50), percentile(latencies, 99), p.cores, p.mbit, len(answers), bad)
}

// percentile sorts values, and takes the nearest rank.
func percentile(values []float64, percent int) float64 {
	slices.Sort(values)
	if len(values) == 0 {
		return math.NaN()
	}
	return values[(len(values)*percent+99)/100-1]
}

// report checks Terrace's answers and prints every phase. It fails unless all of those were right.
func (b *bench) report(ctx context.Context) (failure error) {
	rejected, notes := map[*load.Answer]bool{}, map[*phase]string{}
	for _, s := range b.systems {
		phases := slices.DeleteFunc(slices.Clone(b.phases), func(p *phase) bool { return p.system != s })
		if !s.checked || len(phases) == 0 {
			continue
		}
		var logs []*load.Log
		for _, p := range phases {
			logs = append(logs, p.log)
			defer p.log.Close()
		}
		log.Printf("checking the answers of %s", s.name)
		all, err := s.check(ctx, logs)
		if err != nil {
			return err
		}
		for _, r := range all.Results {
			rejected[r.Answer] = r.Verdict != check.Right
		}
		for _, p := range phases {
			part := check.Summarize(slices.DeleteFunc(slices.Clone(all.Results), func(r *check.Result) bool {
				return r.Intended < p.began.UnixMicro() || r.Intended > p.end.UnixMicro()
			}))
			notes[p] = fmt.Sprintf(" lag=%.0f", part.Lag.P99/1000)
			if s.originals != nil {
				notes[p] += fmt.Sprintf(" compared=%d points=%d", part.Checked, part.Points.Exact+part.Points.Interval)
			}
			if other := part.Verdicts[check.Right] - part.FromSummaries; other > 0 {
				notes[p] += fmt.Sprintf(" raw=%d", other)
			}
			if err := b.keep(s, p.name+".txt", []byte(part.String())); err != nil {
				return err
			}
		}
		if !all.AllRight() {
			log.Print(all)
			failure = fmt.Errorf("not every answer of %s was right", s.name)
		}
	}
	for _, p := range b.phases {
		b.print(p.system.name+"/"+p.name, "%s%s", p.figures(p.log.Answers(), rejected), notes[p])
	}
	return failure
}

func (b *bench) warmAndTime(ctx context.Context, s *system, round int, p phase) error {
	if round == 0 {
		if err := b.warm(ctx, s, p.rate, p.draw); err != nil {
			return err
		}
	}
	return b.time(ctx, s, round, p)
}
