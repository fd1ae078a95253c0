package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

type storeCommands struct {
	Status      storeStatusCommand    `cmd:"" help:"Show each log's owner, size and gaps."`
	ClearGap    storeClearGapCommand  `cmd:"" help:"Wait for the agents to mend a gap, list what has come back, and end its warnings."`
	RepairBlock storeRepairCommand    `cmd:"" help:"Give up what cannot be read of a damaged block, and keep the rest."`
	Retention   storeRetentionCommand `cmd:"" help:"Set how long the store keeps samples."`
	Limits      storeLimitsCommand    `cmd:"" help:"Show or set the limits on series, and the quotas of teams."`
}

// storeFlags say how to reach a running store.
type storeFlags struct {
	URL   []string `required:"" placeholder:"URL" help:"Address of any raw node, such as http://127.0.0.1:8500: with --certs, that of its peer port."`
	Certs string   `type:"path" env:"TERRACE_CERTS" placeholder:"DIR" help:"The admin folder from terrace certs, if the store has certificates."`

	// http, if set, takes the place of the network.
	http *http.Client
}

func (f storeFlags) client() (_ *storeapi.Client, err error) {
	var credential *certs.Credential
	if f.Certs != "" {
		credential, err = certs.Load(f.Certs, certs.Admin)
		if err != nil {
			return nil, err
		}
	}
	return storeapi.NewClient(storeapi.Config{Addresses: f.URL, HTTP: cmp.Or(f.http, node.PeerClient(credential))})
}

// storeTimeout ends a command whose store is paused. It outlasts a takeover.
const storeTimeout = time.Minute

// use calls f with a client that has reached the store.
func (f storeFlags) use(ctx context.Context, do func(context.Context, *storeapi.Client) error) error {
	client, err := f.client()
	if err != nil {
		return err
	}
	const reachTimeout = 5 * time.Second // A wrong address must not take as long as a takeover.
	reaching, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	_, err = client.Layout(reaching)
	if err != nil {
		return err
	}
	ctx, cancel = context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return do(ctx, client)
}

type storeStatusCommand struct {
	storeFlags
	JSON bool `help:"Print JSON."`
}

func (c storeStatusCommand) Run(ctx context.Context) error {
	return c.use(ctx, func(ctx context.Context, client *storeapi.Client) error {
		layout, _ := client.Layout(ctx) // It is known by now.
		logs, err := client.Status(ctx)
		if c.JSON {
			return cmp.Or(printJSON(map[string]any{"store": layout.Store, "source_labels": layout.SourceLabels, "logs": logs}), err)
		}
		fmt.Printf("Store %s, with the source labels %q\n\n", layout.Store, []string(layout.SourceLabels))
		return cmp.Or(printLogs(logs, c.URL[0]), err)
	})
}

func printLogs(logs []storeapi.LogStatus, url string) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "LOG\tOWNER\tEPOCH\tSOURCES\tSERIES\tMEMORY\tBLOCKS\tSIZE\tRETENTION")
	for _, l := range logs {
		name := fmt.Sprint(l.Log)
		if l.Log == objectlog.Catalog {
			name = "catalog"
		}
		switch {
		case l.Epoch == 0:
			fmt.Fprintf(table, "%s\t(no answer)\t\t\t\t\t\t\t\n", name)
		case l.Log == objectlog.Catalog:
			fmt.Fprintf(table, "%s\t%s\t%d\n", name, l.Owner.ID, l.Epoch)
		default:
			fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\t%s\t%d\t%s\t%s\n", name, l.Owner.ID, l.Epoch, l.Sources, l.Series, humanize.IBytes(uint64(l.MemoryBytes)),
				l.Blocks, humanize.IBytes(uint64(l.BlockBytes)), model.Duration(time.Duration(l.RetentionSeconds)*time.Second))
		}
	}
	err := table.Flush()
	if err != nil {
		return err
	}
	for _, l := range logs {
		for _, gap := range l.Gaps {
			fmt.Printf("\n%s\n", describeGap(gap))
			if mending, unmended := l.Mending[gap.ID]; unmended {
				fmt.Printf("It waits for %s.\n", storeapi.DescribeMending(mending))
			}
			if gap.PausesRetention() {
				fmt.Println("Retention deletes nothing of the log until the gap is cleared.")
			}
			fmt.Printf("To end its warnings: terrace store clear-gap %s --url %s\n", gap.ID, url)
		}
	}
	return nil
}

func describeGap(gap objectlog.Gap) string {
	found := time.UnixMilli(gap.Written).UTC().Format(time.RFC3339)
	covered := "samples " + gap.Times()
	if gap.Log == objectlog.Catalog {
		covered = "changes of the plan or the nodes"
	}
	return fmt.Sprintf("Gap %s in %s, found at %s, covers %s: %s", gap.ID, storeapi.LogName(gap.Log), found, covered, gap.Detail)
}

type storeClearGapCommand struct {
	storeFlags
	IDs    []string `arg:"" optional:"" name:"id" help:"Ids of gaps, from terrace store status."`
	All    bool     `help:"Clear every gap."`
	DryRun bool     `help:"Only list what has come back."`
	GiveUp []string `placeholder:"AGENT" help:"Ids of agents that are gone, and are not to be waited for."`
	NoWait bool     `help:"Give up every agent, as for a drill's store, which has none."`
}

func (c storeClearGapCommand) Run(ctx context.Context) error {
	if c.All == (len(c.IDs) > 0) {
		return errors.New("give either the ids of gaps, or --all")
	}
	// A gap that is written during the wait is not among these.
	var gaps []objectlog.Gap
	err := c.use(ctx, func(limited context.Context, client *storeapi.Client) (err error) {
		gaps, err = c.chosenGaps(limited, client)
		if err != nil {
			return err
		}
		err = c.checkRetention(limited, client, gaps)
		if err != nil {
			return err
		}
		return c.awaitAgents(ctx, client, gaps)
	})
	if err != nil {
		return err
	}
	if len(gaps) == 0 {
		fmt.Println("The store has no gap.")
		return nil
	}
	return c.use(ctx, func(_ context.Context, client *storeapi.Client) error { return c.clear(ctx, client, gaps) })
}

func (c storeClearGapCommand) checkRetention(ctx context.Context, client *storeapi.Client, gaps []objectlog.Gap) error {
	logs, err := client.Status(ctx)
	if err != nil {
		return err
	}
	return c.checkRetentionOf(logs, gaps)
}

// checkRetentionOf fails if clearing some gaps would let a retention delete samples, though an admin may have lengthened it since.
func (c storeClearGapCommand) checkRetentionOf(logs []storeapi.LogStatus, gaps []objectlog.Gap) error {
	for _, l := range logs {
		isDoubted := slices.ContainsFunc(gaps, func(gap objectlog.Gap) bool { return slices.Contains(l.GapsDoubtingRetention, gap.ID) })
		if isDoubted && !c.DryRun {
			return fmt.Errorf("no gap was cleared: the store has gone back to a retention of %v, and would then delete its oldest samples; "+
				"first set the retention that you want, even if it is the same: terrace store retention %[1]v",
				model.Duration(time.Duration(l.RetentionSeconds)*time.Second))
		}
	}
	return nil
}

// awaitAgents returns once every agent that is not given up has mended some gaps.
func (c storeClearGapCommand) awaitAgents(ctx context.Context, client *storeapi.Client, gaps []objectlog.Gap) error {
	hasSamples := func(gap objectlog.Gap) bool { return gap.Log != objectlog.Catalog }
	if c.DryRun || c.NoWait || !slices.ContainsFunc(gaps, hasSamples) {
		return nil
	}
	fmt.Println("Waiting until no agent owes a sample. Start any that is down, or name it with --give-up.")
	said := ""
	err := client.AwaitMending(ctx, gaps, c.GiveUp, func(rest header.Mending) {
		text := storeapi.DescribeMending(rest)
		if text != said {
			fmt.Printf("The store waits for %s.\n", text)
		}
		said = text
	})
	if err != nil {
		return fmt.Errorf("no gap was cleared: %w", err)
	}
	return nil
}

// clear gives each call a time limit of its own, since there may be any number of gaps.
func (c storeClearGapCommand) clear(ctx context.Context, client *storeapi.Client, gaps []objectlog.Gap) error {
	limited, cancel := client.WithTimeout(ctx, storeTimeout)
	logs, err := client.Status(limited)
	cancel()
	if err != nil {
		return err
	}
	err = c.checkRetentionOf(logs, gaps) // Resends may have filled the store meanwhile.
	if err != nil {
		return err
	}
	for _, gap := range gaps {
		fmt.Println(describeGap(gap))
		for _, agent := range storeapi.MendingOf(logs, gap).Agents {
			fmt.Printf("  The agent %s may still owe samples.\n", agent)
		}
		err := printMended(ctx, client, gap)
		if err != nil {
			return err
		}
		err = printDisplaced(ctx, client, gap)
		if err != nil {
			return err
		}
		if c.DryRun {
			continue
		}
		limited, cancel = client.WithTimeout(ctx, storeTimeout)
		err = client.ClearGap(limited, gap)
		cancel()
		if err != nil {
			return err
		}
		fmt.Println("  Cleared.")
	}
	open := 0
	for _, l := range logs {
		open += len(l.Gaps)
	}
	if c.All && open > len(gaps) {
		fmt.Println("More gaps were found during the wait. Run this again to clear those.")
	}
	return nil
}

func (c storeClearGapCommand) chosenGaps(ctx context.Context, client *storeapi.Client) (gaps []objectlog.Gap, _ error) {
	logs, err := client.Status(ctx)
	if err != nil {
		return nil, err
	}
	for _, l := range logs {
		for _, gap := range l.Gaps {
			if c.All || slices.Contains(c.IDs, gap.ID) {
				gaps = append(gaps, gap)
			}
		}
	}
	for _, id := range c.IDs {
		if !slices.ContainsFunc(gaps, func(gap objectlog.Gap) bool { return gap.ID == id }) {
			return nil, fmt.Errorf("the store has no open gap %q; terrace store status lists them", id)
		}
	}
	return gaps, nil
}

// printMended lists each source of a gap's log, and what its agents have done since.
func printMended(ctx context.Context, client *storeapi.Client, gap objectlog.Gap) error {
	if gap.Log == objectlog.Catalog {
		return nil
	}
	limited, cancel := client.WithTimeout(ctx, storeTimeout)
	head, err := client.Head(limited, gap.Log)
	cancel()
	if err != nil {
		return err
	}
	fmt.Println("  A source may lack more than this. An agent that is down sends its samples when it is back.")
	// A raw node may lack the memory for a whole log's sources in one reply.
	for _, shard := range head.Shards {
		limited, cancel = client.WithTimeout(ctx, storeTimeout)
		table, err := client.Sources(limited, gap.Log, storeapi.SourcesRequest{Shards: []int{shard.ID}})
		cancel()
		if err != nil {
			return err
		}
		for _, row := range table.Sources {
			fmt.Printf("  %q: %s\n", row.Source, describeMending(row, gap))
		}
	}
	return nil
}

// printDisplaced lists the acknowledged samples of a gap that could not come back, since other values had their places.
func printDisplaced(ctx context.Context, client *storeapi.Client, gap objectlog.Gap) error {
	limited, cancel := client.WithTimeout(ctx, storeTimeout)
	defer cancel()
	displaced, err := client.Displaced(limited, gap)
	if err != nil {
		return err
	}
	for _, value := range displaced.Values {
		fmt.Printf("  Replaced: %s\n", value)
	}
	if displaced.IsFull {
		fmt.Println("  More values were replaced than a gap can list. The logs of the raw nodes have the rest.")
	}
	return nil
}

// describeMending says only what has happened. The store cannot know what it has lost, so it never calls a source whole.
func describeMending(row header.Source, gap objectlog.Gap) string {
	switch {
	case row.MendedAt >= gap.Written:
		last := time.UnixMilli(row.MendedAt).UTC().Format(time.RFC3339)
		return fmt.Sprintf("%d samples have come back in all, the last at %s", row.Mended, last)
	case gap.From != math.MinInt64: // Giving up a block writes a header for each source, whether or not it is live.
		return "nothing has come back"
	case row.Newest.Time >= gap.Written:
		return "has written since, and sent nothing again"
	}
	return "silent since, so nothing has come back"
}

type storeRetentionCommand struct {
	storeFlags
	Retention time.Duration `arg:"" help:"Such as 35d. Older samples are deleted for good."`
}

func (c storeRetentionCommand) Run(ctx context.Context) error {
	return c.use(ctx, func(ctx context.Context, client *storeapi.Client) error {
		return client.SetRetention(ctx, c.Retention)
	})
}

type storeRepairCommand struct {
	storeFlags
	ID string `arg:"" help:"The block's id, from the error of a read."`
}

// Run has no time limit, since the whole block is written again.
func (c storeRepairCommand) Run(ctx context.Context) error {
	client, err := c.client()
	if err != nil {
		return err
	}
	lost, err := client.RepairBlock(ctx, c.ID)
	if err != nil {
		return err
	}
	fmt.Printf("The block can be read, and %d of its samples are lost. terrace store status shows any gap.\n", lost)
	return nil
}
