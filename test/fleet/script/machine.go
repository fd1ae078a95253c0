package script

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/launch"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/owners"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// Machine is one machine's part of a run.
type Machine struct {
	*Kit
	Name string
	// Bin has terrace and terrace-fleet. Data gets what the nodes write, and Out what the report needs.
	Bin, Data, Out string
	Output         io.Writer

	note *Note
}

// Note is what one machine found in one step.
type Note struct {
	Step, Machine string
	// From is when the step first began. One that failed may be given again, and then counts from there.
	From, To time.Time
	Failure  string   `json:",omitempty"`
	Figures  []Figure `json:",omitempty"`
	// Paused and Killed count nodes.
	Paused, Killed int
	// Ended counts the times that any of its nodes has ended so far.
	Ended int
	// Ceilings are in bytes, by role.
	Ceilings map[string]float64   `json:",omitempty"`
	Edits    []owners.Edit        `json:",omitempty"`
	Audits   []*check.AuditReport `json:",omitempty"`
}

// Play does the machine's part of a step, and leaves a note of it.
func (m *Machine) Play(ctx context.Context, name string) error {
	i := slices.Index(Steps(), name)
	if i < 0 {
		return fmt.Errorf("there is no step %q: choose from %s", name, strings.Join(Steps(), ", "))
	}
	err := errors.Join(os.MkdirAll(m.Data, 0o755), os.MkdirAll(m.out("notes"), 0o755))
	if err != nil {
		return err
	}
	path := m.out("notes", name+".json")
	m.note = &Note{Step: name, Machine: m.Name, From: time.Now()}
	earlier, err := readNote(path)
	if err == nil && earlier.Failure != "" {
		m.note.From, m.note.Figures = earlier.From, earlier.Figures
	}
	failure := steps()[i].play(m, ctx)
	if failure != nil {
		m.note.Failure = failure.Error()
		failure = fmt.Errorf("%s on %s: %w", name, m.Name, failure)
	}
	m.note.To, m.note.Ended = time.Now(), m.ended()
	text, err := json.Marshal(m.note)
	return errors.Join(failure, err, os.WriteFile(path, text, 0o644))
}

func readNote(path string) (*Note, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	note := new(Note)
	return note, json.Unmarshal(text, note)
}

func (m *Machine) out(parts ...string) string {
	return filepath.Join(m.Out, filepath.Join(parts...))
}

func (m *Machine) daemon(name string) rig.Daemon {
	return rig.Daemon(filepath.Join(m.Data, name+".pid"))
}

// first returns the place of the machine's first node of a role among all of that role, or -1.
func (m *Machine) first(role wire.Role) int {
	return slices.IndexFunc(m.nodes(role), func(node *launch.Process) bool { return node.Machine == m.Name })
}

func (m *Machine) hasFound(name string) bool {
	return slices.ContainsFunc(m.note.Figures, func(f Figure) bool { return f.Name == name })
}

// found notes and prints a figure, unless an earlier try of the step has found it.
func (m *Machine) found(f Figure) {
	if m.hasFound(f.Name) {
		return
	}
	m.note.Figures = append(m.note.Figures, f)
	fmt.Fprintln(m.Output, f.row())
}

func (m *Machine) company() owners.Company {
	return owners.Company{
		Model: m.Model, Owners: m.Owners, Terrace: filepath.Join(m.Bin, "terrace"), Certs: m.certs("admin"),
		Engines: m.urls(wire.Engine), Dir: filepath.Join(m.Data, "owners"),
	}
}

// lastLine returns the end of one of the machine's logs.
func (m *Machine) lastLine(log string) string {
	text, err := os.ReadFile(m.out(log))
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return lines[len(lines)-1]
}
