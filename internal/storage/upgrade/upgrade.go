// Package upgrade brings what a cluster of an earlier release has stored into a store of logs and blocks: the samples
// and metadata of its embedded store or of Cortex, and the queries, settings and warnings of its catalog.
// docs/tasks/upgrade.md is its manual.
//
// Four invariants hold:
//
//  1. The earlier release's files are only read, so it still opens them.
//  2. Nothing is lost unsaid. Input that may not be whole is refused, or with Salvage becomes a gap.
//  3. No node serves the store from the first change until the last: see Check.
//  4. Each step can be repeated, so the next run completes one that was killed.
package upgrade

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/blockimport"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
)

// ErrCortex tells the operator of a cluster on Cortex what to do.
var ErrCortex = errors.New(`this release keeps samples in a store of its own, and cannot use Cortex. To move:
  1. Stop the agents, then the other nodes, and then Cortex. Keep all their folders.
  2. On one machine, gather the data folders of the controllers and of Cortex's replicas, and a copy of each ring's bucket.
  3. Run: terrace upgrade --store s3://BUCKET/PREFIX?region=REGION FOLDER...
  4. In a fleet description, replace raw_store by store with that bucket, and add raw nodes. Give terrace up --bucket in place of --raw-url.
docs/tasks/upgrade.md has more`)

// ErrNotWhole means that the input may lack something, and that Salvage is not set.
var ErrNotWhole = errors.New("the upgrade could lose something")

// Upgrade describes one.
type Upgrade struct {
	From Folders
	// To is where the store is, or will be. No node may be serving it.
	To bucket.Bucket
	// Logs counts only if there is no store yet. SourceLabels are by default the earlier cluster's.
	Logs         int
	SourceLabels plan.SourceLabels
	// Salvage goes on with input that may not be whole.
	Salvage bool
	// Scratch is a folder for temporary files.
	Scratch string
	// CarryQueries appends the queries to the new catalog. It may be called again by a later run.
	CarryQueries func(ctx context.Context, store *objectlog.Store, queries []plan.Query, lastGeneration uint64) error
	// Say is given lines for the operator.
	Say func(lines string)
	// Progress may be nil.
	Progress func(blockimport.Progress)
}

// flaw is a reason why the input may not be whole.
type flaw struct {
	problem, remedy string
	// lacks is the times of the samples that may be missing. It is nil if none are.
	lacks *pane.Span
}

// gap is a warning that the new store must give.
type gap struct {
	detail  string
	samples pane.Span
}

// Run makes the store if there is none, and adds all that the input has.
func (u Upgrade) Run(ctx context.Context) error {
	if len(u.From.Embedded)+len(u.From.Cortex) == 0 {
		return errors.New("found no folder of an embedded store, or of Cortex")
	}
	catalog, flaws, err := readCatalog(u.From.Catalogs)
	if err != nil {
		return err
	}
	return u.runWith(ctx, catalog, flaws)
}

func (u Upgrade) runWith(ctx context.Context, catalog oldCatalog, flaws []flaw) error {
	gaps, open := catalog.losses()
	partial, err := checkBuckets(u.From.Cortex)
	if err != nil {
		return err
	}
	flaws = slices.Concat(flaws, open, partial)
	// Reading the store's logs can take minutes.
	err = u.refuse(flaws)
	if err != nil {
		return err
	}
	input, lacking, err := u.prepare(ctx, catalog)
	if err != nil {
		return err
	}
	defer input.Close()
	u.Say(input.String())
	accepted, err := u.accept(append(flaws, lacking...))
	if err != nil {
		return err
	}
	return u.write(ctx, catalog, input, append(gaps, accepted...))
}

// accept is the one way past some flaws. It returns their gaps, unless it refuses them.
func (u Upgrade) accept(flaws []flaw) (gaps []gap, _ error) {
	err := u.refuse(flaws)
	if err != nil {
		return nil, err
	}
	for _, f := range flaws {
		u.Say(fmt.Sprintf("Going on, though %s.\n", f.problem))
		if f.lacks != nil {
			gaps = append(gaps, gap{detail: f.problem, samples: *f.lacks})
		}
	}
	return gaps, nil
}

func (u Upgrade) refuse(flaws []flaw) error {
	if len(flaws) == 0 || u.Salvage {
		return nil
	}
	var list strings.Builder
	for _, f := range flaws {
		fmt.Fprintf(&list, "  - %s; %s\n", f.problem, f.remedy)
	}
	return fmt.Errorf("%w:\n%sIf that cannot be done, terrace upgrade --salvage takes what there is, and answers warn of any samples that may be missing",
		ErrNotWhole, &list)
}

func (u Upgrade) prepare(ctx context.Context, catalog oldCatalog) (*blockimport.Plan, []flaw, error) {
	input, err := blockimport.Prepare(ctx, slices.Concat(u.From.Embedded, u.From.Cortex), blockimport.Options{
		AsShown: true, Merge: true, Salvage: true, Scratch: u.Scratch,
		Reading: func(dir string) { u.Say(fmt.Sprintf("Reading the logs of %s.\n", dir)) },
	})
	if err != nil {
		return nil, nil, err
	}
	flaws, err := checkWhole(ctx, catalog, input, u.From)
	if err != nil {
		input.Close()
		return nil, nil, err
	}
	if len(input.Damaged) > 0 {
		problem := fmt.Sprintf("records were lost from %s", strings.Join(input.Damaged, ", "))
		flaws = append(flaws, flaw{problem: problem, remedy: letAgentsMend, lacks: new(allUntilNow())})
	}
	return input, flaws, nil
}

func (u Upgrade) write(ctx context.Context, catalog oldCatalog, input *blockimport.Plan, gaps []gap) error {
	stopped, err := u.begin(ctx, catalog)
	if err != nil {
		return err
	}
	err = u.fill(ctx, stopped, catalog, input, gaps)
	err = errors.Join(err, stopped.Release(ctx))
	if err != nil {
		return err
	}
	for _, dir := range u.From.Embedded {
		err := writeReceipt(dir, stopped.Store.ID())
		if err != nil {
			return err
		}
	}
	return markFinished(ctx, u.To)
}

// begin takes the logs of the store, and marks it as unfinished. A store that nodes are serving is left as it is.
func (u Upgrade) begin(ctx context.Context, catalog oldCatalog) (*blockimport.Stopped, error) {
	present, err := objectlog.Open(ctx, u.To)
	if err == nil {
		err = u.checkSourceLabels(catalog, present.Settings().SourceLabels)
	}
	if errors.Is(err, objectlog.ErrNoStore) {
		err = u.createStore(ctx, catalog)
	}
	if err != nil {
		return nil, err
	}
	stopped, err := blockimport.TakeStopped(ctx, u.To, u.Scratch)
	if err != nil {
		return nil, err
	}
	err = markUnfinished(ctx, u.To)
	if err != nil {
		return nil, errors.Join(err, stopped.Release(ctx))
	}
	return stopped, nil
}

// wantedSourceLabels returns those that the operator gave, or else those of the earlier cluster, if it recorded any.
func (u Upgrade) wantedSourceLabels(catalog oldCatalog) plan.SourceLabels {
	if len(u.SourceLabels) > 0 {
		return u.SourceLabels
	}
	return catalog.Catalog.SourceLabels
}

// checkSourceLabels refuses a store that was made with other source labels, as by a raw node that started too early.
func (u Upgrade) checkSourceLabels(catalog oldCatalog, present plan.SourceLabels) error {
	wanted := u.wantedSourceLabels(catalog)
	if len(wanted) == 0 || slices.Equal(wanted, present) {
		return nil
	}
	return fmt.Errorf("the source labels should be %s, but the store was made with %s, and that cannot change; "+
		"upgrade into an empty place, or give --source-labels %[2]s", strings.Join(wanted, ","), strings.Join(present, ","))
}

func (u Upgrade) createStore(ctx context.Context, catalog oldCatalog) error {
	settings := objectlog.Settings{Logs: u.Logs, SourceLabels: u.wantedSourceLabels(catalog)}
	if len(settings.SourceLabels) == 0 {
		settings.SourceLabels = plan.DefaultSourceLabels()
	}
	err := markUnfinished(ctx, u.To)
	if err != nil {
		return err
	}
	_, err = objectlog.OpenOrCreate(ctx, u.To, settings)
	return err
}

func (u Upgrade) fill(ctx context.Context, stopped *blockimport.Stopped, catalog oldCatalog, input *blockimport.Plan, gaps []gap) error {
	target := stopped.Target(ctx)
	target.Retention = 0 // A store keeps a little more than its retention, which is no reason to stop.
	result, err := input.Run(ctx, target, u.Progress)
	u.Say(result.String())
	if err != nil {
		return err
	}
	leftOut, err := u.accept(flawsOf(result))
	if err != nil {
		return err
	}
	gaps = slices.Concat(gaps, leftOut)
	for _, log := range stopped.Logs {
		err := carryGaps(ctx, log, gaps)
		if err != nil {
			return err
		}
	}
	err = u.carryRetention(ctx, stopped.Logs, u.earlierRetention(catalog, historyOf(input)))
	if err != nil {
		return err
	}
	if len(gaps) > 0 {
		u.Say(fmt.Sprintf("Answers warn of %s. terrace store status has the details.\n", english.Plural(len(gaps), "loss", "losses")))
	}
	if len(catalog.queries) == 0 {
		u.Say("Found no installed queries.\n")
		return nil
	}
	u.Say(fmt.Sprintf("Carrying over %s. Any that the default owner has installed in the new store take their place.\n", english.Plural(len(catalog.queries), "query", "queries")))
	return u.CarryQueries(ctx, stopped.Store, catalog.queries, catalog.LastGeneration)
}

// flawsOf describes the samples that an import has left out.
func flawsOf(result blockimport.Result) (flaws []flaw) {
	for _, invalid := range result.Invalid {
		problem := fmt.Sprintf("some samples from %s to %s cannot be stored (%.200s)", timeText(invalid.Times.From), timeText(invalid.Times.To), invalid.Cause)
		flaws = append(flaws, flaw{problem: problem, remedy: "if they are ahead, check the clock", lacks: &invalid.Times})
	}
	return flaws
}

// carryGaps gives a log the gaps that it lacks.
func carryGaps(ctx context.Context, log *samplelog.Log, gaps []gap) error {
	written := log.Objects().Applied().Gaps
	for _, g := range gaps {
		if slices.ContainsFunc(written, func(w objectlog.Gap) bool { return w.Detail == g.detail }) {
			continue
		}
		err := log.Objects().WriteGap(ctx, g.detail, g.samples.From, g.samples.To)
		if err != nil {
			return err
		}
	}
	return nil
}
