package script

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/owners"
)

func (m *Machine) installPanels(ctx context.Context) error {
	path := filepath.Join(m.Data, "panels.yaml")
	err := os.WriteFile(path, fleet.Queries(), 0o644)
	if err != nil {
		return err
	}
	_, err = m.company().Command(ctx, "plan", "install", path)
	if err != nil {
		return err
	}
	m.found(reported("Admitted", "%v", m.elapsed()))
	graphs, waiting := errgroup.WithContext(ctx)
	for _, panel := range fleet.Dashboard() {
		// In a small fleet the quantile of the clocks' offsets comes near 0, where its bound rightly sends it to raw.
		if panel.Instant || panel.Name == "clock_offset_p10" {
			continue
		}
		window := fleet.RateInterval(time.Minute)
		if len(panel.Windows) > 0 {
			window = panel.Windows[0]
		}
		graphs.Go(func() error {
			_, _, err := m.company().AwaitSummaries(waiting, 2*time.Second, func(now time.Time) load.Request {
				r := load.Range(panel.Query(window, ""), now, m.longest(), time.Minute)
				r.Source = "summary"
				return r
			})
			if err == nil {
				fmt.Fprintf(m.Output, "%s is served after %v\n", panel.Name, m.elapsed())
			}
			return err
		})
	}
	err = graphs.Wait()
	if err != nil {
		return err
	}
	m.found(within(fmt.Sprintf("Every graph of %v is served", m.longest()), m.elapsed(), 2*time.Minute))
	err = m.awaitPlan(ctx)
	if err != nil {
		return err
	}
	m.found(within("Every step is served", m.elapsed(), 8*time.Minute))
	return nil
}

func (m *Machine) elapsed() time.Duration {
	return time.Since(m.note.From).Round(100 * time.Millisecond)
}

func (m *Machine) awaitPlan(ctx context.Context) error {
	_, err := m.company().Command(ctx, "wait", "--timeout", forever)
	if ctx.Err() != nil {
		err = errors.New("the plan is still being built, so give the step again")
	}
	return errors.Join(err, m.saveStatus(context.WithoutCancel(ctx)))
}

// ruledServices is the most services that get recording rules.
const ruledServices = 50

func (m *Machine) installRules(ctx context.Context) error {
	file := "groups:\n" + owners.RuleGroups(min(ruledServices, m.Model.Services))
	err := m.company().Install(ctx, "rules", "rules.yaml", []byte(file), "--evaluate")
	if err != nil {
		return err
	}
	err = m.awaitPlan(ctx)
	if err != nil {
		return err
	}
	m.found(reported("They are served", "%v", m.elapsed()))
	return nil
}

func (m *Machine) installTeams(ctx context.Context) error {
	if len(m.note.Figures) == 0 {
		err := m.checkTeams(ctx)
		if err != nil {
			return err
		}
	}
	const admitted = "All are admitted"
	if !m.hasFound(admitted) {
		err := m.company().InstallAll(ctx)
		if err != nil {
			return err
		}
		m.found(reported(admitted, "%v, with %d teams as owners", m.elapsed(), m.Owners))
	}
	err := m.awaitPlan(ctx)
	if err != nil {
		return err
	}
	m.found(reported("All are served", "%v", m.elapsed()))
	return nil
}

// checkTeams times the planning of all teams' dashboards at once, with the measuring of the fleet.
func (m *Machine) checkTeams(ctx context.Context) error {
	folder, err := m.company().Write("all", 0)
	if err != nil {
		return err
	}
	began := time.Now()
	text, err := m.company().Command(ctx, "plan", "check", "--json", "--owner", owners.Platform, folder)
	if err != nil {
		return fmt.Errorf("%.2000s", err.Error())
	}
	took := time.Since(began)
	var plan struct{ Queries []struct{ Served string } }
	err = json.Unmarshal(text, &plan)
	if err != nil {
		return err
	}
	served := map[string]int{}
	for _, query := range plan.Queries {
		served[query.Served]++
	}
	m.found(within(fmt.Sprintf("%d teams' dashboards fit, and are planned", m.Model.Company), took, 30*time.Second))
	m.found(reported("Their queries", "%d from summaries, %d from agents, %d mixed, %d raw", served["summary"], served["agents"], served["mixed"], served["raw"]))
	return nil
}

// installAbsent repeats the calm step beside queries that should cost nothing. It then takes away all but one of them.
func (m *Machine) installAbsent(ctx context.Context) error {
	install := func(count int) error {
		file := []byte("queries:\n")
		for i := range count {
			file = fmt.Appendf(file, "  - {name: absent%d, expr: 'sum by (kind) (rate(absent%[1]d_total[5m]))'}\n", i)
		}
		err := m.company().Install(ctx, "absent", "absent.yaml", file)
		if err != nil {
			return err
		}
		return m.awaitPlan(ctx)
	}
	err := install(m.Absent)
	if err != nil {
		return err
	}
	m.found(reported(fmt.Sprintf("%d are served", m.Absent), "%v", m.elapsed()))
	err = situation{}.play(m, ctx)
	if err != nil {
		return err
	}
	return install(1)
}
