package script

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/test/fleet/check"
)

// send starts a terrace-fleet write for the machine's hosts, which carries on the record if there is one.
func (m *Machine) send(ctx context.Context, daemon string, args ...any) error {
	args = append(args, "--endpoints", m.endpointsFile(), "--record", m.out("record"), "--hosts-from", m.first(wire.Agent), "--patience", forever,
		"--seed", m.Model.Seed, "--series", m.Model.Series, "--services", m.Model.Services, "--late", m.Model.Late,
		"--company", m.Model.Company, "--region-hosts", m.Model.RegionHosts, fmt.Sprint("--even=", m.Model.Even))
	_, err := os.Stat(m.out("record"))
	if err == nil {
		args = append(args, "--resume")
	}
	command := []string{filepath.Join(m.Bin, "terrace-fleet"), "write"}
	for _, arg := range args {
		command = append(command, fmt.Sprint(arg))
	}
	return m.daemon(daemon).Start(ctx, m.out(daemon+".log"), command...)
}

// loadHistory goes on in the background if the step runs out of time.
func (m *Machine) loadHistory(ctx context.Context) error {
	if m.first(wire.Agent) < 0 {
		return nil
	}
	err := m.send(ctx, "load", "--history", m.History, fmt.Sprint("--thin=", m.Thin), "--duration", 0)
	if err != nil {
		return err
	}
	err = m.daemon("load").Wait(ctx)
	if err != nil {
		return fmt.Errorf("still loading, so give the step again: %s", m.lastLine("load.log"))
	}
	if !m.acknowledged(m.note.From) {
		return fmt.Errorf("the sender ended early: %s", m.lastLine("load.log"))
	}
	return nil
}

// acknowledged reports whether the saved record has every scrape that was due by a time.
func (m *Machine) acknowledged(by time.Time) bool {
	record, err := fleet.ReadRecords(m.out("record"))
	if err != nil {
		return false
	}
	for _, host := range record.Hosts {
		due := m.Model.Clock(host.Host).Scrape(by.Add(-m.Model.Delay(host.Host)).UnixMilli())
		if host.AckedBefore(math.MaxInt64) < due {
			return false
		}
	}
	return true
}

// write starts the live senders, and returns once they have got to the end of the ramp.
func (m *Machine) write(ctx context.Context) error {
	if m.first(wire.Agent) < 0 {
		return nil
	}
	if m.daemon("load").Running() {
		return errors.New("history is still loading")
	}
	err := m.send(ctx, "write", "--history", 0, "--ramp", m.Ramp, "--duration", forever)
	if err != nil {
		return err
	}
	for !m.acknowledged(m.note.From.Add(m.Ramp)) {
		if !await.Sleep(ctx, time.Second) || !m.daemon("write").Running() {
			return fmt.Errorf("the hosts have not caught up: %s", m.lastLine("write.log"))
		}
	}
	m.sayProgress()
	return nil
}

// sayProgress prints the last word of the machine's senders.
func (m *Machine) sayProgress() {
	if m.first(wire.Agent) >= 0 {
		fmt.Fprintln(m.Output, m.Name, m.lastLine("write.log"))
	}
}

func (m *Machine) audit(ctx context.Context) error {
	first := m.first(wire.Agent)
	if first < 0 {
		return nil
	}
	if !m.daemon("write").Running() {
		fmt.Fprintln(m.Output, m.Name, "had no senders running")
	}
	err := m.daemon("write").Stop(ctx)
	if err != nil {
		return err
	}
	record, err := fleet.ReadRecords(m.out("record"))
	if err != nil {
		return err
	}
	stores := m.urls(wire.Raw)
	store := stores[first/len(record.Hosts)%len(stores)]
	survey, err := check.Survey(ctx, record, store)
	if err != nil {
		return err
	}
	// One that runs out of time still says what it found in the hosts that it finished.
	audit, err := check.Audit(ctx, record, store, m.Audit)
	m.note.Audits = []*check.AuditReport{survey, audit}
	fmt.Fprint(m.Output, survey.String(), audit.String())
	if record.Refused > 0 {
		return fmt.Errorf("good writes were refused %d times: see %s", record.Refused, m.out("write.log"))
	}
	return err
}
