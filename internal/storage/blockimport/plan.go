// Package blockimport brings TSDB blocks and write-ahead logs into a store: those of Prometheus, Thanos, Cortex and
// Mimir, and those of Terrace's embedded store. docs/tasks/move-from-prometheus.md is its manual.
//
// It only reads its input, and keeps no state. It merges the blocks a day at a time, and sends each log its series in
// batches. The log's owner leaves out what it has already, so an import can be killed and run again.
package blockimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/lookup"
)

const tenantLabel = "__org_id__"

// internalLabels say only where another system kept a block, or which of its identical copies that is.
var internalLabels = []string{tenantLabel, "__ingester_id__", "__shard_id__", "__compactor_shard_id__", "__out_of_order__", "receive_replica"}

// Options say what to import. The zero value takes everything, with the labels that it has.
type Options struct {
	// Labels are set among each block's external labels. An empty value removes one.
	Labels map[string]string
	Clash  Clash
	// ReplicaLabels and TargetLabels must be those of the agents: see replica.Scheme. If ReplicaLabels is nil,
	// it is the agents' default, and an external label that looks like another replica label is refused.
	ReplicaLabels, TargetLabels []string
	// From and Until, if set, leave out the samples before the one, and from the other on.
	From, Until time.Time
	// AsShown means that the input is the store of an earlier release, whose agents had taken replica labels off.
	AsShown bool
	// Merge lets blocks of different folders or tenants have the same external labels at the same time.
	Merge bool
	// AllowDoubles imports samples that the store has under other labels.
	AllowDoubles bool
	// Salvage takes the whole records of a damaged write-ahead log, where otherwise nothing would be imported.
	Salvage bool
	// Scratch is a folder for temporary files. Empty means the system's.
	Scratch string
	// Reading, if set, is called before the logs in a folder are read, which can take minutes.
	Reading func(dir string)
}

func (o Options) replicaLabels() []string {
	if o.ReplicaLabels == nil {
		return []string{"__replica__", "prometheus_replica"}
	}
	return o.ReplicaLabels
}

func (o Options) span() pane.Span {
	// These ends leave room for arithmetic.
	span := pane.Span{From: math.MinInt64 / 2, To: math.MaxInt64 / 2}
	if !o.From.IsZero() {
		span.From = o.From.UnixMilli()
	}
	if !o.Until.IsZero() {
		span.To = o.Until.UnixMilli() - 1
	}
	return span
}

func (o Options) externalLabels(own map[string]string) labels.Labels {
	builder := labels.NewBuilder(labels.FromMap(own)).Del(internalLabels...)
	for name, value := range o.Labels {
		builder.Set(name, value)
	}
	return builder.Labels()
}

// Block is a block of the input.
type Block struct {
	Dir string
	// Labels are added to each series. Options.Clash decides where a series has one of them.
	Labels labels.Labels
	// Span is the part of the block's time that is wanted.
	Span pane.Span

	origin origin
	// start is that of its whole time.
	start int64
	// described is set if meta.json was read. Otherwise only Dir is known.
	described bool
	// received is set if a Thanos receiver uploaded it.
	received bool
}

// Folder returns that of the server or tenant whose block it is.
func (b Block) Folder() string { return b.origin.folder }

// origin tells apart blocks that may be of different senders, though their labels are the same.
type origin struct {
	folder, tenant string
	// embedded is set for Terrace's embedded store, which heeded nothing that Thanos adds to a block.
	embedded bool
}

func (o origin) String() string {
	if o.tenant == "" {
		return o.folder
	}
	return fmt.Sprintf("%s (tenant %q)", o.folder, o.tenant)
}

// Reason says why a part of the input is not imported.
type Reason string

// The reasons.
const (
	Deleted     Reason = "it is marked for deletion"
	Downsampled Reason = "it is downsampled, and has no raw samples"
	Unfinished  Reason = "it was not written, uploaded or copied to its end"
	Unreadable  Reason = "it is damaged, and has only metadata, which senders repeat"
)

// Skipped is a part of the input that is not imported.
type Skipped struct {
	Block
	Reason Reason
	// Uncovered is the part of its time for which no block with its labels is imported.
	Uncovered pane.Spans
}

// Logged is what a server's write-ahead logs have.
type Logged struct {
	Dir string
	// Unnamed counts further samples, whose series the logs do not name.
	Samples, Unnamed int64
}

// ErrDamagedLog means that a write-ahead log has lost records, and that Options.Salvage is not set.
var ErrDamagedLog = errors.New("a write-ahead log has lost records")

// Plan is what an import will read, and what it will not.
type Plan struct {
	// Blocks are in order of their start. They include those that were made of logs.
	Blocks  []Block
	Skipped []Skipped
	Logged  []Logged
	// Damaged has the paths of the logs, or of their segments, that have lost records.
	Damaged []string

	options  Options
	metadata map[string][]metadata.Metadata
	// searched has the real paths of the folders that have been looked at.
	searched map[string]bool
	files    lookup.Files
	locks    []*os.File
	scratch  []string
}

// Prepare finds the blocks at or below some paths, and reads the logs there. It fails if a block is incomplete or
// cannot be opened. The caller must close the plan.
func Prepare(ctx context.Context, paths []string, options Options) (*Plan, error) {
	for name, value := range options.Labels {
		if name == model.MetricNameLabel || checkLabel(labels.Label{Name: name, Value: value}) != nil {
			return nil, fmt.Errorf("%q=%q cannot be an external label", name, value)
		}
	}
	p := &Plan{options: options, searched: map[string]bool{}}
	err := p.prepare(ctx, paths)
	if err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

// Close deletes the plan's scratch files, and lets the servers start again.
func (p *Plan) Close() {
	for _, dir := range p.scratch {
		os.RemoveAll(dir)
	}
	for _, lock := range p.locks {
		lock.Close()
	}
}

func (p *Plan) prepare(ctx context.Context, paths []string) error {
	for _, path := range paths {
		if strings.Contains(path, "://") {
			return errors.New("the input must be in local folders; copy the bucket to one, or mount it")
		}
		path, err := filepath.Abs(path)
		if err != nil {
			return err
		}
		err = p.search(ctx, path)
		// What could not be looked at may be the cause of that error.
		err = cmp.Or(p.files.Err(), err)
		if err != nil {
			return err
		}
	}
	slices.Sort(p.Damaged)
	p.Damaged = slices.Compact(p.Damaged)
	if len(p.Damaged) > 0 && !p.options.Salvage {
		return fmt.Errorf("%w: %s", ErrDamagedLog, strings.Join(p.Damaged, ", "))
	}
	// Of equal votes the first block's wins, so their order must not depend on the random names of scratch blocks.
	slices.SortStableFunc(p.Blocks, func(a, b Block) int {
		return cmp.Or(cmp.Compare(a.start, b.start), strings.Compare(a.origin.folder, b.origin.folder))
	})

	streams := p.streams()
	for i, skipped := range p.Skipped {
		if skipped.described {
			p.Skipped[i].Uncovered = pane.Set(skipped.Span).Subtract(streams[skipped.Labels.String()].covered)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(streams)) {
		err := streams[name].check(&p.files, p.options)
		if err != nil {
			return err
		}
	}
	if p.files.Err() != nil {
		return p.files.Err()
	}
	return p.checkClashes(ctx)
}

// stream is the blocks that have the same external labels, in order of their start.
type stream struct {
	blocks  []Block
	covered pane.Spans
}

// streams returns them by the text of their labels.
func (p *Plan) streams() map[string]stream {
	streams := map[string]stream{}
	for _, block := range p.Blocks {
		name := block.Labels.String()
		s := streams[name]
		streams[name] = stream{blocks: append(s.blocks, block), covered: s.covered.Union(pane.Set(block.Span))}
	}
	return streams
}

// check fails where the operator must decide, since an import cannot be undone.
func (s stream) check(files *lookup.Files, options Options) error {
	for _, block := range s.blocks {
		err := cmp.Or(options.checkReplicaLabels(block), options.checkShipped(files, block))
		if err != nil {
			return err
		}
	}
	if options.Merge {
		return nil
	}
	return s.checkOrigins()
}

// checkOrigins fails if the series of two senders could be taken for one.
func (s stream) checkOrigins() error {
	longest := s.blocks[0]
	for _, block := range s.blocks {
		if block.Span.From <= longest.Span.To && block.origin != longest.origin {
			return fmt.Errorf("%s and %s have blocks of the same time, and no external label tells their series apart; "+
				"import each with a --label of its own, or give --merge if they are copies or parts of the same data", longest.origin, block.origin)
		}
		if block.Span.To > longest.Span.To {
			longest = block
		}
	}
	return nil
}
