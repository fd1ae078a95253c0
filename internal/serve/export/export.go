// Package export follows the store's logs, and sends what is written to them on by Remote Write.
//
// A cursor moves only once the receiver has answered for every sample before it, so each is sent at least once.
package export

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

const (
	pause        = 5 * time.Second
	sendTimeout  = time.Minute
	batchSamples = 2000
	// readsAtOnce is how many sources of one log are read and sent together.
	readsAtOnce = 4
	// A batch is sent again after firstRetry, and after twice as long each time. Its read of the store stays open, so that ends after retryFor.
	firstRetry, retryFor = 50 * time.Millisecond, time.Minute
)

// errCursor means that a log cannot say what has been written since a cursor.
var errCursor = errors.New("samples may be missing at the receiver; delete the cursors to go on from the present")

// Export describes one.
type Export struct {
	Store *storeapi.Client
	// URL is the receiver's, and HTTP reaches it.
	URL  string
	HTTP *http.Client
	// Cursor returns where the position of a log is kept. Without one there, the export begins at the log's head.
	Cursor func(log int) statefile.Keeper[objectlog.Position]
	Log    *slog.Logger
}

// Run goes on until ctx ends, or a log has lost or forgotten its cursor. It outlasts any outage of either side.
func (e Export) Run(ctx context.Context) error {
	layout, err := e.Store.Layout(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for log := range layout.Logs {
		group.Go(func() error { return e.follow(ctx, log) })
	}
	return group.Wait()
}

func (e Export) follow(ctx context.Context, log int) error {
	for {
		err := e.advance(ctx, log)
		if errors.Is(err, errCursor) {
			return err
		}
		if err != nil && ctx.Err() == nil {
			e.Log.Warn("Cannot export, and will try again", "log", log, "err", err)
		}
		if !await.Sleep(ctx, pause) {
			return nil
		}
	}
}

// advance sends what a log has after its cursor, and then moves that.
func (e Export) advance(ctx context.Context, log int) error {
	head, err := e.Store.Head(ctx, log)
	if err != nil {
		return err
	}
	cursor, err := e.Cursor(log).Load()
	if errors.Is(err, fs.ErrNotExist) {
		return e.Cursor(log).Save(head.Position)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", err, errCursor)
	}
	if cursor == head.Position {
		return nil
	}
	headers, err := e.Store.Headers(ctx, log, storeapi.HeadersRequest{After: cursor, UpTo: head.Position})
	if wire.Is(err, storeapi.Lacking) || wire.Is(err, storeapi.Forgotten) {
		return fmt.Errorf("%w: %w", err, errCursor)
	}
	if err != nil {
		return err
	}
	written := map[plan.Source]pane.Spans{}
	for _, h := range headers {
		written[h.Source] = written[h.Source].Union(h.Written.Times())
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(readsAtOnce)
	for source, spans := range written {
		options := storeapi.ReadOptions{Sources: []plan.Source{source}, AtLeast: storeapi.Cut{log: head.Position}}
		group.Go(func() error { return e.sendSpans(groupCtx, options, spans) })
	}
	err = group.Wait()
	if err != nil {
		return err
	}
	return e.Cursor(log).Save(head.Position)
}

func (e Export) sendSpans(ctx context.Context, options storeapi.ReadOptions, spans pane.Spans) error {
	for _, span := range spans {
		err := e.sendSpan(ctx, options, span)
		if err != nil {
			return err
		}
	}
	return nil
}

func (e Export) sendSpan(ctx context.Context, options storeapi.ReadOptions, span pane.Span) error {
	querier, err := replica.View(e.Store.Queryable(options)).Querier(span.From, span.To)
	if err != nil {
		return err
	}
	defer querier.Close()
	// Which replica leads can change afterwards, so each one's own samples are sent.
	set := querier.Select(ctx, false, nil, labels.MustNewMatcher(labels.MatchRegexp, replica.ShownLabel, ".*"))
	var batch []series.Series
	size := 0
	for set.Next() {
		samples, err := blocks.AppendSamples(nil, set.At().Iterator(nil))
		if err != nil {
			return err
		}
		samples = slices.DeleteFunc(samples, func(s series.Sample) bool { return !span.Has(s.T) })
		for part := range slices.Chunk(samples, batchSamples) {
			batch = append(batch, series.Series{Labels: set.At().Labels(), Samples: part})
			size += len(part)
			if size < batchSamples {
				continue
			}
			err := e.send(ctx, batch)
			if err != nil {
				return err
			}
			batch, size = nil, 0
		}
	}
	if set.Err() != nil || size == 0 {
		return set.Err()
	}
	return e.send(ctx, batch)
}

// send repeats a batch that fails. An error has all since the cursor sent again, and that would never end
// if the receiver failed one request in so many.
func (e Export) send(ctx context.Context, batch []series.Series) error {
	body, deadline := remotewrite.Encode(batch), time.Now().Add(retryFor)
	for wait := firstRetry; ; wait = min(2*wait, pause) {
		last := time.Now().After(deadline)
		err := e.post(ctx, body)
		if err == nil || last || ctx.Err() != nil {
			return err
		}
		if wait == pause {
			e.Log.Warn("Cannot send a batch, and will try again", "err", err)
		}
		await.Sleep(ctx, wait)
	}
}

// post gives up only data that the receiver calls bad. A wrong address or password must not cost samples.
func (e Export) post(ctx context.Context, body []byte) error {
	ctx, cancel := context.WithTimeout(ctx, sendTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, e.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/x-protobuf")
	request.Header.Set("Content-Encoding", "snappy")
	request.Header.Set("X-Prometheus-Remote-Write-Version", "0.1.0")
	response, err := e.HTTP.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reason, _ := io.ReadAll(io.LimitReader(response.Body, 1024)) // The status is the verdict.
	switch {
	case response.StatusCode == http.StatusBadRequest || response.StatusCode == http.StatusConflict:
		e.Log.Error("The receiver has refused samples, which are not sent again", "reason", string(reason))
	case response.StatusCode/100 != 2:
		return fmt.Errorf("the receiver answered %s: %q", response.Status, reason)
	}
	return nil
}
