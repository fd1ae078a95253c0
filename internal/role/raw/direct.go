package raw

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// directKept is the least time for which a source stays in the file, so that a live sender seldom costs a sync.
	directKept = 10 * time.Minute
	// directPage is how many sources one reply lists.
	directPage = 1000
	// mostDirect bounds the list's memory. It is several times the hosts of the largest fleet.
	mostDirect = 200_000
)

// directList is the writes that passed no agent, until the controller has marked them.
//
// A write is in the file before its samples are stored, so no crash hides it. It is offered only once it has ended,
// or panes could be built again without it. The file has a line for each source and how far back its writes go.
// A start offers all of that, since nothing says what was marked.
type directList struct {
	path string

	mu      sync.Mutex
	labels  plan.SourceLabels
	sources map[plan.Source]*directSource
	// torn means that the file must be written whole before a line is added.
	torn bool
	// token is that of the last reply, and replied its time.
	token   string
	replied time.Time
}

type directSource struct {
	// filed is the time from which the file covers the source.
	filed int64
	// began is when it joined the list.
	began   time.Time
	writing int
	// offered has the times that the last reply listed, and changed those of other writes. The first of them all ended at since.
	offered, changed pane.Spans
	since            time.Time
}

func serveDirectList(n *node.Node) (*directList, error) {
	l, err := openDirectList(n.Dir)
	if err != nil {
		return nil, err
	}
	n.Public.Handle("POST "+rawclient.DirectPath, wire.Only(l, wire.Controller))
	n.Public.Handle("GET "+rawclient.DirectPath, wire.Only(l, wire.Engine))
	return l, nil
}

func openDirectList(dir string) (*directList, error) {
	l := &directList{path: filepath.Join(dir, "direct"), labels: plan.DefaultSourceLabels(), sources: map[plan.Source]*directSource{}, torn: true}
	text, err := os.ReadFile(l.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for line := range strings.Lines(string(text)) {
		var (
			from   int64
			source string
		)
		if names, ok := strings.CutPrefix(line, "labels "); ok {
			_ = json.Unmarshal([]byte(names), &l.labels) // the controller gives them again
		} else if _, err := fmt.Sscanf(line, "%d %q\n", &from, &source); err == nil { // a torn line was for a write that never began
			s := l.source(plan.Source(source))
			s.filed = min(s.filed, from)
			s.change(pane.Span{From: from, To: time.Now().Add(remotewrite.DefaultFuture).UnixMilli()})
		}
	}
	return l, nil
}

// source, rewrite and add need the lock.
func (l *directList) source(name plan.Source) *directSource {
	if l.sources[name] == nil {
		l.sources[plan.Source(strings.Clone(string(name)))] = &directSource{filed: rawclient.EndOfTime, began: time.Now()}
	}
	return l.sources[name]
}

func (s *directSource) change(span pane.Span) {
	if len(s.changed)+len(s.offered) == 0 {
		s.since = time.Now()
	}
	s.changed = spanning(s.changed, pane.Set(span))
}

func spanning(a, b pane.Spans) pane.Spans {
	if all := a.Union(b); len(all) > 0 {
		return pane.Spans{all.Hull()}
	}
	return nil
}

func directLine(text []byte, name plan.Source, from int64) []byte {
	return fmt.Appendf(text, "%d %s\n", from, strconv.Quote(string(name)))
}

func (l *directList) rewrite() error {
	names, _ := json.Marshal(l.labels) // strings always encode
	text := fmt.Appendf(nil, "labels %s\n", names)
	for name, s := range l.sources {
		if s.filed < rawclient.EndOfTime {
			text = directLine(text, name, s.filed)
		}
	}
	err := durable.Replace(l.path, text, 0o600)
	l.torn = err != nil
	return err
}

func (l *directList) add(lines []byte) error {
	if l.torn {
		if err := l.rewrite(); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND, 0)
	if err == nil {
		_, err = file.Write(lines)
		err = errors.Join(err, file.Sync(), file.Close())
	}
	l.torn = err != nil
	return err
}

// noting returns a function that stores series with write, and lists them.
func (l *directList) noting(write func(context.Context, []rawclient.Series) ([]rawclient.Refusal, error)) func(context.Context, []rawclient.Series) ([]rawclient.Refusal, error) {
	return func(ctx context.Context, series []rawclient.Series) ([]rawclient.Refusal, error) {
		end, err := l.begin(l.spansOf(series))
		if err != nil {
			return nil, fmt.Errorf("the raw store cannot record a direct write: %w", err)
		}
		defer end() // one that has failed may be stored all the same
		return write(ctx, series)
	}
}

func (l *directList) sourceLabels() plan.SourceLabels {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.labels
}

func (l *directList) spansOf(series []rawclient.Series) map[plan.Source]pane.Span {
	labels, spans := l.sourceLabels(), map[plan.Source]pane.Span{}
	for _, s := range series {
		if len(s.Samples) == 0 {
			continue
		}
		name := labels.Of(s.Labels)
		span, seen := spans[name]
		if !seen {
			span = pane.Span{From: rawclient.EndOfTime}
		}
		spans[name] = pane.Span{From: min(span.From, s.Samples[0].T), To: max(span.To, s.Samples[len(s.Samples)-1].T)}
	}
	return spans
}

// begin files a write. The caller calls end when that has ended.
func (l *directList) begin(spans map[plan.Source]pane.Span) (end func(), _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.sources) > mostDirect {
		return nil, fmt.Errorf("over %d sources have been written without an agent lately; retry, and check the controller", mostDirect)
	}
	// A margin lets the next writes of a sender that goes back in time, or is a little out of order, share the line.
	const margin = int64(15 * time.Minute / time.Millisecond)
	var lines []byte
	for name, span := range spans {
		if span.From < l.source(name).filed {
			lines = directLine(lines, name, span.From-margin)
		}
	}
	if len(lines) > 0 {
		if err := l.add(lines); err != nil {
			return nil, err
		}
	}
	writing := map[*directSource]pane.Span{}
	for name, span := range spans {
		s := l.sources[name]
		if s.writing++; span.From < s.filed {
			s.filed = span.From - margin
		}
		writing[s] = span
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		for s, span := range writing {
			s.writing--
			s.change(span)
		}
	}, nil
}

// take strikes off what was offered under a token, and offers the sources that have waited longest.
func (l *directList) take(labels plan.SourceLabels, marked string) (writes rawclient.DirectWrites, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	stale := !slices.Equal(labels, l.labels)
	if stale { // only in a cluster's first moments, or after an upgrade, and then the controller's sweeps find those sources
		l.labels, l.sources = labels, map[plan.Source]*directSource{}
	}
	var waiting []plan.Source
	expiry := time.Now().Truncate(directKept).Add(-directKept) // sources expire together, and share a rewrite
	for name, s := range l.sources {
		if marked != l.token { // the last reply was not dealt with
			s.changed = spanning(s.changed, s.offered)
		} else if len(s.offered) > 0 {
			s.since = l.replied // any other writes ended after that reply
		}
		s.offered = nil
		switch {
		case len(s.changed) > 0:
			waiting = append(waiting, name)
		case s.writing == 0 && s.began.Before(expiry):
			delete(l.sources, name)
			stale = true
		}
	}
	if stale {
		err = l.rewrite()
	}
	slices.SortFunc(waiting, func(a, b plan.Source) int {
		return cmp.Or(l.sources[a].since.Compare(l.sources[b].since), cmp.Compare(a, b))
	})
	l.token, l.replied, writes.Changed = rand.Text(), time.Now(), map[plan.Source]pane.Span{}
	for _, name := range waiting[:min(len(waiting), directPage)] {
		s := l.sources[name]
		s.offered, s.changed, writes.Changed[name] = s.changed, nil, s.changed.Hull()
	}
	writes.Token = l.token
	return writes, err
}

func (l *directList) waiting() (longest time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for s := range maps.Values(l.sources) {
		if len(s.changed)+len(s.offered) > 0 {
			longest = max(longest, time.Since(s.since))
		}
	}
	return longest
}

func (l *directList) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var (
		writes rawclient.DirectWrites
		err    error
	)
	if r.Method == http.MethodPost {
		if err := r.ParseForm(); err != nil || len(r.PostForm["label"]) == 0 {
			http.Error(w, "want a form with the source labels", http.StatusBadRequest)
			return
		}
		writes, err = l.take(r.PostForm["label"], r.PostForm.Get("marked"))
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	writes.Waiting = l.waiting().Milliseconds()
	_ = json.NewEncoder(w).Encode(map[string]any{"data": writes}) // a caller that has gone asks again
}
