package storeapi

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// Positions has one position for each of some logs.
type Positions map[int]objectlog.Position

// PositionsOf returns the positions of what Heads returned.
func PositionsOf(heads []header.Head) Positions {
	through := Positions{}
	for log, head := range heads {
		through[log] = head.Position
	}
	return through
}

// Head returns the end of a log. It reflects every write that was acknowledged before the call.
func (c *Client) Head(ctx context.Context, log int) (header.Head, error) {
	return call(ctx, c, Head, log, wire.Empty{})
}

// Heads returns the Head of each log of samples, by number. With an error, those that did not answer are zero.
func (c *Client) Heads(ctx context.Context) ([]header.Head, error) {
	layout, err := c.Layout(ctx)
	if err != nil {
		return nil, err
	}
	heads := make([]header.Head, layout.Logs)
	err = eachLog(layout.SampleLogs(), func(_, log int) (err error) {
		heads[log], err = c.Head(ctx, log)
		return err
	})
	return heads, err
}

// Confirm asks a log about positions. It fails with Lacking or Forgotten if that is the verdict on the cursor.
func (c *Client) Confirm(ctx context.Context, log int, request ConfirmRequest) (ConfirmReply, error) {
	reply, err := call(ctx, c, Confirm, log, request)
	c.learn(reply.Nodes...)
	return reply, err
}

// Headers returns headers by source, oldest first. It fails with Lacking or Forgotten if that is the verdict on either position.
func (c *Client) Headers(ctx context.Context, log int, request HeadersRequest) ([]header.Header, error) {
	return call(ctx, c, Headers, log, request)
}

// Sources returns rows of a log's table of sources. They may share their Metrics, which must not be changed.
func (c *Client) Sources(ctx context.Context, log int, request SourcesRequest) (SourcesReply, error) {
	request.SharesMetrics = true
	reply, err := call(ctx, c, Sources, log, request)
	if err != nil {
		return reply, err
	}
	err = reply.restoreMetrics()
	return reply, err
}

// AppendCatalog adds a record to the catalog's log, or fails with Conflict unless its last record is the one at after.
func (c *Client) AppendCatalog(ctx context.Context, after objectlog.Position, data []byte) (objectlog.Position, error) {
	return call(ctx, c, AppendCatalog, objectlog.Catalog, CatalogAppend{After: after, Data: data})
}

// FollowCatalog returns what the catalog's log has after a position. If that is nothing, it first waits for up to wait.
func (c *Client) FollowCatalog(ctx context.Context, after objectlog.Position, wait time.Duration) (CatalogChanges, error) {
	return callWith(ctx, c, FollowCatalog, objectlog.Catalog, CatalogFollow{After: after, Wait: wait}, callOptions{held: wait})
}

// SnapshotCatalog replaces the catalog's records up to a position with the state that they built.
func (c *Client) SnapshotCatalog(ctx context.Context, through objectlog.Position, state []byte) error {
	_, err := call(ctx, c, SnapshotCatalog, objectlog.Catalog, CatalogRecord{Position: through, Data: state})
	return err
}
