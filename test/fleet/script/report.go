package script

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// results are the files of all machines.
type results struct {
	*Kit
	record *fleet.Record
	// notes and answers are by step.
	notes   map[string][]*Note
	answers map[string]*check.Report
	all     *check.Report
	// usage and ceilings have a place for each machine.
	usage    [][]rig.Reading
	ceilings []map[string]float64
}

// Report checks the answers in the machines' folders, and prints each figure beside its target.
// It fails if an answer was wrong, a sample was lost, or a step that was begun did not end well on every machine.
func (k *Kit) Report(ctx context.Context, folders []string, options check.Options, output io.Writer) error {
	r := &results{Kit: k, notes: map[string][]*Note{}, answers: map[string]*check.Report{}}
	for _, folder := range folders {
		err := r.readMachine(folder)
		if err != nil {
			return err
		}
	}
	options.Skew = max(options.Skew, k.Skew)
	err := r.checkAnswers(ctx, folders, options)
	if err != nil {
		return err
	}
	verdicts := map[string]int{}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	section := func(title string, figures []Figure) {
		fmt.Fprintln(table, title)
		for _, f := range figures {
			fmt.Fprintln(table, f.row())
			verdicts[f.Verdict]++
		}
	}
	for _, s := range steps() {
		if len(r.notes[s.name]) == 0 {
			section(s.name+": not played", nil)
			continue
		}
		from, to := r.whole(s.name)
		section(fmt.Sprintf("%s: %s (%v)", s.name, s.title, to.Sub(from).Round(time.Second)), r.figures(s))
	}
	section("The whole run", r.overall())
	fmt.Fprintf(table, "%d targets met, %d missed, and %d failures\n", verdicts[met], verdicts[missed], verdicts[failed])
	for _, p := range r.all.Problems {
		if p.Verdict != check.Refused && p.Verdict != check.Failed {
			fmt.Fprintf(table, "%s: %s\n  %s from %d to %d by %d, sent %s to %s\n", p.Verdict, p.Detail, p.Expr, p.Start, p.End, p.Step, p.Sent, p.Engine)
		}
	}
	err = table.Flush()
	if verdicts[failed] > 0 {
		return errors.New("the run has failed")
	}
	return err
}

// files returns those that a pattern matches in any of the folders.
func files(pattern string, folders ...string) (paths []string) {
	for _, folder := range folders {
		matches, _ := filepath.Glob(filepath.Join(folder, pattern)) // A bad pattern matches nothing.
		paths = append(paths, matches...)
	}
	return paths
}

func (r *results) readMachine(folder string) error {
	var ceilings map[string]float64
	for _, path := range files("notes/*.json", folder) {
		note, err := readNote(path)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		r.notes[note.Step] = append(r.notes[note.Step], note)
		if note.Ceilings != nil {
			ceilings = note.Ceilings
		}
	}
	var usage []rig.Reading
	for _, path := range files("usage-*", folder) {
		readings, err := rig.ReadUsage(path)
		if err != nil {
			return err
		}
		usage = append(usage, readings...)
	}
	r.usage, r.ceilings = append(r.usage, usage), append(r.ceilings, ceilings)
	return nil
}

func (r *results) checkAnswers(ctx context.Context, folders []string, options check.Options) (err error) {
	r.record, err = fleet.ReadRecords(files("record", folders...)...)
	if err != nil {
		return err
	}
	if agents := len(r.nodes(wire.Agent)); len(r.record.Hosts) != agents {
		return fmt.Errorf("the folders have the records of %d hosts, and the fleet has %d", len(r.record.Hosts), agents)
	}
	var logs []*load.Log
	for _, path := range files("answers/*/"+load.AnswersFile, folders...) {
		answers, err := load.OpenLog(filepath.Dir(path))
		if err != nil {
			return err
		}
		defer answers.Close()
		logs = append(logs, answers)
	}
	r.all, err = check.Check(ctx, r.record, logs, options)
	if err != nil {
		return err
	}
	for _, part := range r.all.ByLog() {
		r.answers[part.Name] = part.Report
	}
	return nil
}

// figures returns what the machines found in a step by themselves, and then what they found together.
func (r *results) figures(s step) (figures []Figure) {
	absent, sound := r.Machines(), true
	for _, note := range r.notes[s.name] {
		absent = slices.DeleteFunc(absent, func(name string) bool { return name == note.Machine })
		figures = append(figures, note.Figures...)
		if note.Failure != "" {
			figures, sound = append(figures, Figure{Name: note.Machine, Value: fmt.Sprintf("%.200q", note.Failure), Verdict: failed}), false
		}
	}
	// A fault from outside may end the step itself on the machines that it hits.
	if len(absent) > 0 && (!NeedsOperator(s.name) || slices.Contains(absent, Driver)) {
		return append(figures, Figure{Name: "Machines that left no note", Value: fmt.Sprint(absent), Verdict: failed})
	}
	if sound && s.figures != nil {
		figures = append(figures, s.figures(r, s.name)...)
	}
	return figures
}

// whole returns when the first machine began a step, and when the last ended it.
func (r *results) whole(step string) (from, to time.Time) {
	notes := r.notes[step]
	from = slices.MinFunc(notes, func(a, b *Note) int { return a.From.Compare(b.From) }).From
	to = slices.MaxFunc(notes, func(a, b *Note) int { return a.To.Compare(b.To) }).To
	return from, to
}

// span returns the time of a step's queries, or the whole step if it has none.
func (r *results) span(step string) (from, to time.Time) {
	if answers := r.answers[step]; answers != nil {
		return answers.Began, answers.Finished
	}
	return r.whole(step)
}
