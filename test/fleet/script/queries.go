package script

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
)

// dashboardTarget is the p99 that a rate must hold.
const dashboardTarget = 300 * time.Millisecond

// situation is a step of fixed length, in which the driver sends queries while the others make faults.
type situation struct {
	// length is that of a short step unless it is set.
	length    func(Settings) time.Duration
	traffic   load.Traffic
	editEvery time.Duration
	faults    []fault
}

func long(s Settings) time.Duration { return s.Long }

func longAndShort(s Settings) time.Duration { return s.Long + s.Short }

func (s situation) play(m *Machine, ctx context.Context) error {
	length := m.Short
	if s.length != nil {
		length = s.length(m.Settings)
	}
	if m.Name == Driver {
		_, err := m.drive(ctx, m.note.Step, s, load.Config{PerSecond: m.Rate, Duration: length})
		return errors.Join(err, m.saveStatus(ctx))
	}
	var faults errgroup.Group
	for _, f := range s.faults {
		faults.Go(func() error { return m.suffer(ctx, f, length) })
	}
	await.Sleep(ctx, length)
	m.sayProgress()
	return errors.Join(faults.Wait(), ctx.Err())
}

// drive sends a situation's queries at the rate and for the time in config, into the log of that name.
// It prints and returns the judgement of all but their data.
func (m *Machine) drive(ctx context.Context, name string, s situation, config load.Config) (*check.Report, error) {
	s.traffic.Longest = m.longest()
	teams, err := readNote(m.out("notes", "teams.json"))
	if s.traffic.Own > 0 && (err != nil || teams.Failure != "") {
		m.found(Figure{Name: "Dashboards asked", Value: "only the 50 panels", Target: "the teams' too", Verdict: missed})
		s.traffic.Own, s.traffic.Teams = 0, 0
	}
	config.Draw, err = s.traffic.Drawer(m.Model, check.Questions(m.longest()))
	if err != nil {
		return nil, err
	}
	if m.CoarseFrom > 0 {
		config.Draw = withMinuteSteps(config.Draw, m.CoarseFrom)
	}
	config.Engines, config.Seed = m.urls(wire.Engine), m.Model.Seed+xxhash.Sum64String(name)
	if config.Client == nil {
		config.Client = m.newClient()
		defer config.Client.Close()
	}
	answers, err := load.CreateSample(m.out("answers", name), int64(m.Keep*(1<<20)*config.Duration.Minutes()), config.Duration)
	if err != nil {
		return nil, err
	}
	var editing sync.WaitGroup
	if s.editEvery > 0 {
		editing.Go(func() { m.note.Edits = m.company().Edit(ctx, config.Seed, s.editEvery, config.Duration, answers) })
	}
	err = load.Drive(ctx, config, answers)
	editing.Wait()
	for _, edit := range m.note.Edits {
		fmt.Fprintln(m.Output, edit)
	}
	err = errors.Join(err, answers.Save(), answers.Close(), ctx.Err())
	if err != nil {
		return nil, err
	}
	return m.judgeClaims(ctx, m.out("answers", name))
}

type drawer = func(*rand.Rand, time.Time) load.Request

// withMinuteSteps gives graphs from some length on a step of at least a minute. The first pass of history serves those.
func withMinuteSteps(draw drawer, from time.Duration) drawer {
	minute := time.Minute.Milliseconds()
	return func(random *rand.Rand, now time.Time) load.Request {
		r := draw(random, now)
		if r.End-r.Start >= from.Milliseconds() && r.Step < minute {
			r.Start, r.End, r.Step = r.Start-r.Start%minute, r.End-r.End%minute, minute
		}
		return r
	}
}

func (m *Machine) newClient() *load.Client {
	return load.NewDriverClient(m.urls(wire.Engine), time.Second, m.longest())
}

func (m *Machine) judgeClaims(ctx context.Context, dir string) (*check.Report, error) {
	answers, err := load.OpenLog(dir)
	if err != nil {
		return nil, err
	}
	defer answers.Close()
	options := check.DefaultOptions()
	options.Skew = m.Skew
	report, err := check.Claims(ctx, []*load.Log{answers}, options)
	if err != nil {
		return nil, err
	}
	fmt.Fprint(m.Output, report.Brief())
	if kinds := report.ByKind(); len(kinds) > 1 {
		fmt.Fprint(m.Output, check.Table(kinds))
	}
	return report, nil
}

// saveStatus keeps what terrace status says at the end of a step, for whoever looks into a miss.
func (m *Machine) saveStatus(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	text, err := m.company().Command(ctx, "status")
	if err != nil {
		text = []byte(err.Error())
	}
	return os.WriteFile(m.out("notes", m.note.Step+".status"), text, 0o644)
}

// climb tries each rate for an eighth of a short step, until one does not hold.
func (m *Machine) climb(ctx context.Context) error {
	client := m.newClient()
	defer client.Close()
	held := 0.0
	for _, rate := range m.Climb {
		config := load.Config{PerSecond: rate, Duration: m.Short / 8, GiveUp: dashboardTarget, Client: client}
		report, err := m.drive(ctx, fmt.Sprint("climb-", rate), situation{}, config)
		if err != nil {
			return err
		}
		m.found(reported(fmt.Sprintf("%v a second", rate), "%v; the driver's own p99 %v", report.Latency, report.Dispatch.P99))
		if report.Latency.P99 > millis(dashboardTarget) {
			break
		}
		held = rate
	}
	m.found(judged("The highest of these that holds 300 ms", held >= 10_000, "10000", "%v a second", held))
	return nil
}
