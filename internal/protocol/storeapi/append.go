package storeapi

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// Write is series of any sources.
type Write struct {
	// Writer is the calling agent. It is zero for a direct write.
	Writer header.Writer
	// Lifetime returns that of the agent's copy, as it stands towards a log. It is nil for a direct write.
	Lifetime func(log int) header.Lifetime
	// Series may repeat, and the first value at a time then wins. One without samples carries only metadata.
	Series []series.Series
	// Mending says that the store acknowledged these samples once, and has lost them. At the times of a log's gaps, no limit or age then refuses them.
	Mending bool
	// Newest has the newest position that each log has given the caller. Each log that is written to checks its own.
	Newest Positions
	// UnlessLacking has a log that lacks its position in Newest store nothing, and fail with Lacking.
	UnlessLacking bool
}

// Appended is what the logs answered to a Write.
type Appended struct {
	// Receipts has one entry for each source, and Refusals index the Write's series.
	header.Reply
	// Verdicts has, by log, each verdict on Write.Newest other than objectlog.Contained. The caller must mend those logs.
	Verdicts map[int]objectlog.Verdict
	// Aggregators has those of some of the receipts' shards.
	Aggregators map[int][]wire.Peer
}

// part is the series of a Write that belong in one log, as indexes.
type part struct {
	// sources are in the order in which they first come.
	sources      []plan.Source
	bySource     map[plan.Source][]int
	onlyMetadata []int
	// These are what the log has answered.
	reply   header.Reply
	verdict objectlog.Verdict
	// aggregators are those of a shard, or nil.
	aggregators []wire.Peer
	shard       int
}

// Append stores a write. Without an error, all its samples are durable but those that were refused.
// With one, the result has the answers of the logs that gave any, and the other samples may or may not be stored.
func (c *Client) Append(ctx context.Context, w Write) (Appended, error) {
	layout, err := c.Layout(ctx)
	if err != nil {
		return Appended{}, err
	}
	mayRepeat := !remotewrite.SurelyDistinct(w.Series)
	return appendParts(split(layout, w.Series), func(log int, p *part) error { return c.appendPart(ctx, w, log, p, mayRepeat) })
}

// appendParts sends each part to its log, and joins the answers.
func appendParts(parts map[int]*part, send func(log int, p *part) error) (Appended, error) {
	logs := slices.Sorted(maps.Keys(parts))
	// A failure that a retry could mend comes before one that is final, which would make the sender drop the whole write.
	final := make([]error, len(logs))
	err := eachLog(logs, func(place, log int) error {
		err := send(log, parts[log])
		if wire.Is(err, wire.TooLarge) {
			final[place] = err
			return nil
		}
		return err
	})
	err = cmp.Or(err, cmp.Or(final...))
	appended := Appended{Verdicts: map[int]objectlog.Verdict{}, Aggregators: map[int][]wire.Peer{}}
	for _, log := range logs {
		p := parts[log]
		appended.Receipts = append(appended.Receipts, p.reply.Receipts...)
		appended.Refusals = append(appended.Refusals, p.reply.Refusals...)
		if p.verdict != objectlog.Contained {
			appended.Verdicts[log] = p.verdict
		}
		if p.aggregators != nil {
			appended.Aggregators[p.shard] = p.aggregators
		}
	}
	slices.SortStableFunc(appended.Refusals, func(a, b series.Refusal) int { return a.Series - b.Series })
	return appended, err
}

// split deals series to their logs. Metadata without samples has no source, so it goes to a log that is written anyway.
func split(layout Layout, all []series.Series) map[int]*part {
	parts := map[int]*part{}
	partOf := func(log int) *part {
		if parts[log] == nil {
			parts[log] = &part{bySource: map[plan.Source][]int{}, verdict: objectlog.Contained}
		}
		return parts[log]
	}
	log := 0
	for _, g := range samplelog.GroupBySource(layout.SourceLabels, all) {
		log = layout.LogOf(g.Source)
		p := partOf(log)
		p.sources = append(p.sources, g.Source)
		p.bySource[g.Source] = g.Indexes
	}
	for index := range all {
		if len(all[index].Samples) == 0 {
			p := partOf(log)
			p.onlyMetadata = append(p.onlyMetadata, index)
		}
	}
	return parts
}

// appendPart sends what it can as continuations, and then spells out the sources whose continuations were stale.
// Only series that are spelled out can be merged with their repeats.
func (c *Client) appendPart(ctx context.Context, w Write, log int, p *part, mayRepeat bool) error {
	var sendings []*samplelog.Sending
	for i, source := range p.sources {
		begin := c.sender.Begin
		if i >= MaxListed || mayRepeat {
			begin = c.sender.Spell
		}
		sendings = append(sendings, begin(source, w.Series, p.bySource[source]))
	}
	for len(sendings) > 0 || len(p.onlyMetadata) > 0 {
		request, spelled := newAppendRequest(w, log, sendings, p.onlyMetadata)
		reply, err := call(ctx, c, Append, log, request)
		if wire.Is(err, Lacking) {
			p.verdict = objectlog.Lacking
		}
		if err != nil {
			return err
		}
		stale, err := p.takeReply(reply, sendings, spelled)
		if err != nil {
			return err
		}
		sendings, p.onlyMetadata = nil, nil
		for _, source := range stale {
			sendings = append(sendings, c.sender.Spell(source, w.Series, p.bySource[source]))
		}
		// The second call must lie in one history with the first.
		for _, receipt := range reply.Receipts {
			w.Newest = Positions{log: receipt.Position}
		}
	}
	return nil
}

// newAppendRequest also returns the index in the write of each series with samples that it spells out.
func newAppendRequest(w Write, log int, sendings []*samplelog.Sending, onlyMetadata []int) (_ AppendRequest, spelled []int) {
	request := AppendRequest{Writer: w.Writer, Mending: w.Mending, Newest: w.Newest[log], UnlessLacking: w.UnlessLacking, Clock: time.Now().UnixMilli()}
	if w.Lifetime != nil {
		request.Lifetime = w.Lifetime(log)
	}
	for _, s := range sendings {
		spelled = append(spelled, s.Spelled...)
		if len(s.Continued) > 0 {
			request.Continuations = append(request.Continuations, s.Continuation)
		}
	}
	whole := make([]series.Series, 0, len(spelled)+len(onlyMetadata))
	for _, index := range slices.Concat(spelled, onlyMetadata) {
		whole = append(whole, w.Series[index])
	}
	if len(whole) > 0 {
		request.Series = remotewrite.Encode(whole)
	}
	return request, spelled
}

var errBadAppendReply = wire.Errorf(wire.Unavailable, "the raw store's answer to a write names series that it was not sent")

// takeReply returns the sources that must be sent again.
func (p *part) takeReply(reply AppendReply, sendings []*samplelog.Sending, spelled []int) (stale []plan.Source, _ error) {
	refusals, valid := reindex(reply.Refusals, spelled)
	if !valid {
		return nil, errBadAppendReply
	}
	refs := make([]uint32, len(spelled))
	copy(refs, reply.Refs)
	for _, refusal := range reply.Refusals {
		refs[refusal.Series] = 0
	}
	outcomes := make(map[plan.Source]samplelog.Outcome, len(reply.Outcomes))
	for _, outcome := range reply.Outcomes {
		outcomes[outcome.Source] = outcome
	}
	for _, s := range sendings {
		outcome, found := outcomes[s.Continuation.Source]
		more, valid := reindex(outcome.Refusals, s.Continued)
		continues := len(s.Continued) > 0
		switch {
		case !valid, continues && !found, outcome.Stale && !continues:
			return nil, errBadAppendReply
		case outcome.Stale:
			stale = append(stale, outcome.Source)
		case found:
			s.End(outcome, refs[:len(s.Spelled)])
		}
		refs = refs[len(s.Spelled):]
		refusals = append(refusals, more...)
	}
	p.reply.Receipts = append(p.reply.Receipts, reply.Receipts...)
	p.reply.Refusals = append(p.reply.Refusals, refusals...)
	if reply.Newest != objectlog.Contained {
		p.verdict = reply.Newest
	}
	if len(reply.Aggregators) > 0 && len(reply.Receipts) > 0 {
		p.aggregators, p.shard = reply.Aggregators, reply.Receipts[0].Shard
	}
	return stale, nil
}

// reindex returns refusals of some of a write's series as refusals of the write.
func reindex(refusals []series.Refusal, indexes []int) (_ []series.Refusal, valid bool) {
	refusals = slices.Clone(refusals)
	for i, refusal := range refusals {
		if refusal.Series < 0 || refusal.Series >= len(indexes) {
			return nil, false
		}
		refusals[i].Series = indexes[refusal.Series]
	}
	return refusals, true
}
