package blockimport

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/lookup"
)

// thanosTenantLabel is what a Thanos receiver adds to its own external labels.
const thanosTenantLabel = "tenant_id"

// Clash says which value a series gets if it has an external label's name with another value.
// With none, such an input is refused.
type Clash string

// The choices.
const (
	// KeepOwn is what Prometheus does when it sends a series.
	KeepOwn Clash = "own"
	// KeepExternal is what Thanos shows. The series' own value stays as exported_NAME, so no two series become one.
	KeepExternal Clash = "external"
)

// apply returns a series' labels with the external ones.
func (c Clash) apply(builder *labels.Builder, own, external labels.Labels) labels.Labels {
	builder.Reset(own)
	external.Range(func(l labels.Label) {
		value := own.Get(l.Name)
		if value == "" {
			builder.Set(l.Name, l.Value)
			return
		}
		if value == l.Value || c != KeepExternal {
			return
		}
		free := model.ExportedLabelPrefix + l.Name
		for builder.Get(free) != "" || external.Has(free) {
			free = model.ExportedLabelPrefix + free
		}
		builder.Set(free, value).Set(l.Name, l.Value)
	})
	return builder.Labels()
}

// checkClashes fails if a series' label clashes with an external one, and the operator has not chosen, or the choice merges series.
func (p *Plan) checkClashes(ctx context.Context) error {
	if p.options.Clash == KeepExternal || p.options.AsShown {
		return nil
	}
	kept := map[uint64]map[string]pane.Spans{}
	for _, block := range p.Blocks {
		stream := block.Labels.String()
		err := eachClash(ctx, block, func(name labels.Labels, external labels.Label) error {
			if p.options.Clash != KeepOwn {
				return fmt.Errorf("%.300s of %s clashes with the external label %s=%q; give --label-clash=external to take that, as Thanos shows it, "+
					"and keep the other as exported_%[3]s; or --label-clash=own, as Prometheus sends it, unless only %[3]s tells two servers' series apart",
					name, block.origin, external.Name, external.Value)
			}
			hash := name.Hash()
			if kept[hash] == nil {
				kept[hash] = map[string]pane.Spans{}
			}
			kept[hash][stream] = kept[hash][stream].Union(pane.Set(block.Span))
			return nil
		})
		if err != nil {
			return err
		}
	}
	for i := 0; len(kept) > 0 && i < len(p.Blocks); i++ {
		err := checkMerges(ctx, p.Blocks[i], kept)
		if err != nil {
			return err
		}
	}
	return nil
}

// checkMerges fails if a block has a series that blocks with other external labels have at the same time.
// kept has the times of the series that keep their own label, by their hash and by the text of those external labels.
func checkMerges(ctx context.Context, block Block, kept map[uint64]map[string]pane.Spans) error {
	in, err := open(block)
	if err != nil {
		return blockError(block.Dir, err)
	}
	defer in.close()
	var refusal error
	builder, stream := labels.NewBuilder(labels.EmptyLabels()), block.Labels.String()
	_, err = in.scan(ctx, block.Span, func(_ storage.SeriesRef, own labels.Labels) {
		name := KeepOwn.apply(builder, own, block.Labels)
		for other, times := range kept[name.Hash()] {
			if other != stream && len(times.Intersect(pane.Set(block.Span))) > 0 {
				refusal = fmt.Errorf("the blocks of %s and of %s would both give the series %.300s; give --label-clash=external", other, stream, name)
			}
		}
	})
	return cmp.Or(err, refusal)
}

// eachClash visits the series of a block that clash, with the labels that KeepOwn gives them, until that fails.
func eachClash(ctx context.Context, block Block, visit func(name labels.Labels, external labels.Label) error) error {
	if block.Labels.IsEmpty() {
		return nil
	}
	in, err := open(block)
	if err != nil {
		return blockError(block.Dir, err)
	}
	defer in.close()
	shared, err := in.sharedLabels(ctx)
	if err != nil || len(shared) == 0 {
		return err
	}
	var refusal error
	builder := labels.NewBuilder(labels.EmptyLabels())
	_, err = in.scan(ctx, block.Span, func(_ storage.SeriesRef, own labels.Labels) {
		i := slices.IndexFunc(shared, func(l labels.Label) bool { return own.Has(l.Name) && own.Get(l.Name) != l.Value })
		if i >= 0 && refusal == nil {
			refusal = visit(KeepOwn.apply(builder, own, block.Labels), shared[i])
		}
	})
	return cmp.Or(err, refusal)
}

// sharedLabels returns the external labels whose names some of the block's series have too.
func (in *input) sharedLabels(ctx context.Context) (shared []labels.Label, _ error) {
	err := in.guarded(func() error {
		names, err := in.index.LabelNames(ctx)
		in.Labels.Range(func(l labels.Label) {
			if slices.Contains(names, l.Name) {
				shared = append(shared, l)
			}
		})
		return err
	})
	return shared, err
}

// checkShipped fails if a block lacks labels that its server gives only to the copies that it uploads.
// Its samples would come in a second time beside the bucket's, as other series.
func (o Options) checkShipped(files *lookup.Files, block Block) error {
	folder := block.origin.folder
	if o.AsShown || block.origin.embedded || !files.Exists(folder, "thanos.shipper.json") {
		return nil
	}
	if files.Exists(folder, "queries.active") { // Only Prometheus has this file.
		if len(o.Labels) > 0 {
			return nil
		}
		return fmt.Errorf("a Thanos sidecar adds external labels to the blocks that it uploads from %s; give each with --label", folder)
	}
	if _, given := o.Labels[thanosTenantLabel]; given {
		return nil
	}
	return fmt.Errorf("%s seems to be a Thanos receiver's, and lacks the labels of its blocks in the bucket; give --label %s=%s, "+
		"and a --label for each other that the import of the bucket printed; if there is no %[2]s, as for a Cortex ingester, give --label %[2]s=",
		folder, thanosTenantLabel, filepath.Base(folder))
}

// checkReplicaLabels fails if copies of the same data would each count by themselves, or be taken for an HA pair.
func (o Options) checkReplicaLabels(block Block) error {
	return block.Labels.Validate(func(l labels.Label) error {
		_, given := o.Labels[l.Name]
		switch {
		case !strings.Contains(l.Name, "replica"):
			return nil
		case block.received && !given:
			return fmt.Errorf("the external label %q tells Thanos receivers apart, which hold copies of the same samples; give --label %[1]s=", l.Name)
		case o.ReplicaLabels != nil || slices.Contains(o.replicaLabels(), l.Name):
			return nil
		}
		return fmt.Errorf("the external label %q seems to tell replicas apart, and each would count by itself; "+
			"if they hold copies of the same samples, as Thanos receivers do, give --label %[1]s=; "+
			"otherwise give --replica-labels as the agents have it: with that label for an HA pair, or without for different data", l.Name)
	})
}
