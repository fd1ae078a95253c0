package storeapi

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// Write is series of any sources.
type Write struct {
	// Writer is the calling agent. It is zero for a direct write.
	Writer header.Writer
	// Series are distinct. One without samples carries only metadata.
	Series []series.Series
	// Mending says that the store acknowledged these samples once, and has lost them. No limit or age then refuses them.
	Mending bool
	// Newest has the newest position that each log has given the caller. Each log that is written to checks its own.
	Newest Cut
}

// Appended is what the logs answered to a Write.
type Appended struct {
	// Receipts has one entry for each source, and Refusals index the Write's series.
	header.Reply
	// Verdicts has, by log, each verdict on Write.Newest other than objectlog.Contained. The caller must mend those logs.
	Verdicts map[int]objectlog.Verdict
	// Encoded has what was sent to each log that answered, as the body of a Remote Write 1.0 request.
	Encoded [][]byte
}

// part is the series of a Write that belong in one log.
type part struct {
	series []series.Series
	// places has the index in the Write of each series that has samples.
	places []int
	// encoded is set once the series have been sent.
	encoded []byte
}

// Append stores a write. Without an error, all its samples are durable but those that were refused.
// With one, the result has the answers of the logs that gave any, and the other logs' samples may or may not be stored.
func (c *Client) Append(ctx context.Context, w Write) (Appended, error) {
	layout, err := c.Layout(ctx)
	if err != nil {
		return Appended{}, err
	}
	parts := split(layout, w.Series)
	logs := slices.Sorted(maps.Keys(parts))
	replies := make([]*AppendReply, len(logs))
	err = eachLog(logs, func(place, log int) (err error) {
		replies[place], err = c.appendPart(ctx, w, log, parts[log])
		return err
	})
	appended := Appended{Verdicts: map[int]objectlog.Verdict{}}
	for place, reply := range replies {
		if reply == nil {
			continue
		}
		appended.Receipts = append(appended.Receipts, reply.Receipts...)
		appended.Refusals = append(appended.Refusals, reply.Refusals...)
		appended.Encoded = append(appended.Encoded, parts[logs[place]].encoded)
		if reply.Newest != objectlog.Contained {
			appended.Verdicts[logs[place]] = reply.Newest
		}
	}
	return appended, err
}

// AppendTo is Append for series that are encoded already, and all belong in one log.
func (c *Client) AppendTo(ctx context.Context, log int, request AppendRequest) (AppendReply, error) {
	return call(ctx, c, Append, log, request)
}

// split deals series to their logs. Metadata without samples has no source, so it goes to a log that is written anyway.
func split(layout Layout, all []series.Series) map[int]*part {
	parts := map[int]*part{}
	partOf := func(log int) *part {
		if parts[log] == nil {
			parts[log] = new(part)
		}
		return parts[log]
	}
	var onlyMetadata []series.Series
	log := 0
	for place, s := range all {
		if len(s.Samples) == 0 {
			onlyMetadata = append(onlyMetadata, s)
			continue
		}
		log = layout.LogOf(layout.SourceLabels.Of(s.Labels))
		p := partOf(log)
		p.series = append(p.series, s)
		p.places = append(p.places, place)
	}
	if len(onlyMetadata) > 0 {
		p := partOf(log)
		p.series = append(p.series, onlyMetadata...)
	}
	return parts
}

func (c *Client) appendPart(ctx context.Context, w Write, log int, p *part) (*AppendReply, error) {
	p.encoded = remotewrite.Encode(p.series)
	request := AppendRequest{Writer: w.Writer, Series: p.encoded, Mending: w.Mending, Newest: w.Newest[log], Clock: time.Now().UnixMilli()}
	reply, err := c.AppendTo(ctx, log, request)
	if err != nil {
		return nil, err
	}
	for i, refusal := range reply.Refusals {
		if refusal.Series < 0 || refusal.Series >= len(p.places) {
			return nil, wire.Errorf(wire.Unavailable, "the raw store refused series %d of %d", refusal.Series, len(p.places))
		}
		reply.Refusals[i].Series = p.places[refusal.Series]
	}
	return &reply, nil
}
