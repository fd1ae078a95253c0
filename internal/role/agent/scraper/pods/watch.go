package pods

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/discovery/targetgroup"
)

// Two rules keep the targets right. A list replaces them all. Whatever ends a watch keeps them, and is followed by a list.

const (
	nodeField     = "spec.nodeName"
	allNamespaces = ""
	// A watch lasts from once to twice watchFor, so that the nodes of a cluster do not list together.
	watchFor = 5 * time.Minute
	// replyTime is how long a list may take, and a watch may outlast its time.
	replyTime = time.Minute
	// The pause before a list doubles with each watch that ended within longestPause.
	shortestPause, longestPause = 500 * time.Millisecond, 30 * time.Second
	// anyVersion lets the API server list from its cache, which is indexed by node. Otherwise it may read every pod of the cluster.
	anyVersion = "0"
)

type discoverer struct {
	server     *url.URL
	client     *http.Client
	node       string
	selector   selector
	namespaces []string
	log        *slog.Logger
	failures   prometheus.Counter
}

// Run implements discovery.Discoverer.
func (d *discoverer) Run(ctx context.Context, updates chan<- []*targetgroup.Group) {
	defer d.client.CloseIdleConnections()
	var group sync.WaitGroup
	for _, namespace := range d.namespaces {
		w := &watcher{discoverer: d, namespace: namespace, updates: updates, version: anyVersion}
		group.Go(func() { w.run(ctx) })
	}
	group.Wait()
}

// watcher follows the node's pods in one namespace, or in all.
type watcher struct {
	*discoverer
	namespace string
	updates   chan<- []*targetgroup.Group
	// known has the source of each pod that exists. It is nil before the first list.
	known map[string]bool
	// version is the newest that has been seen. A list must be no older, or a lagging server would bring ended pods back.
	version string
}

func (w *watcher) run(ctx context.Context) {
	for pause := shortestPause; ; pause = min(2*pause, longestPause) {
		began := time.Now()
		err := w.list(ctx)
		if err == nil {
			err = w.watch(ctx)
		}
		if ctx.Err() != nil {
			return
		}
		if refusal, ok := errors.AsType[*status](err); ok && refusal.lacksVersion() {
			w.version = ""
		} else if err != nil {
			w.failures.Inc()
			w.log.Warn("could not follow this node's pods, so their targets stay as they are", "node", w.node, "err", err)
		}
		if time.Since(began) > longestPause {
			pause = shortestPause
		}
		select {
		case <-time.After(pause/2 + rand.N(pause)):
		case <-ctx.Done():
			return
		}
	}
}

func (w *watcher) list(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, replyTime)
	defer cancel()
	body, err := w.get(ctx, url.Values{})
	if err != nil {
		return err
	}
	defer body.Close()
	var list struct {
		Kind     string
		Metadata struct{ ResourceVersion string }
		Items    []pod
	}
	if err := json.NewDecoder(body).Decode(&list); err != nil {
		return fmt.Errorf("reading the list: %w", err)
	}
	if list.Kind != "PodList" {
		return errors.New("the reply is no list of pods; check api_server")
	}
	if w.known == nil && len(list.Items) == 0 {
		w.log.Warn("this node has no pods to discover; the agent's id must be the node's name", "node", w.node, "namespace", w.namespace)
	}
	var groups []*targetgroup.Group
	listed := map[string]bool{}
	for i := range list.Items {
		group := list.Items[i].targets()
		groups, listed[group.Source] = append(groups, group), true
	}
	for source := range w.known {
		if !listed[source] {
			groups = append(groups, &targetgroup.Group{Source: source})
		}
	}
	if err := w.send(ctx, groups...); err != nil {
		return err
	}
	w.known, w.version = listed, list.Metadata.ResourceVersion
	return nil
}

// watch returns nil if the server ends it.
func (w *watcher) watch(ctx context.Context) error {
	life := watchFor + rand.N(watchFor)
	ctx, cancel := context.WithTimeout(ctx, life+replyTime)
	defer cancel()
	body, err := w.get(ctx, url.Values{"watch": {"true"}, "timeoutSeconds": {strconv.Itoa(int(life.Seconds()))}})
	if err != nil {
		return err
	}
	defer body.Close()
	for events := json.NewDecoder(body); err == nil; {
		var e event
		err = events.Decode(&e)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = w.apply(ctx, e)
		}
	}
	return err
}

type event struct {
	Type   string
	Object json.RawMessage
}

func (w *watcher) apply(ctx context.Context, e event) error {
	if e.Type == "ERROR" {
		return statusOf(0, e.Object)
	}
	var p pod
	if err := json.Unmarshal(e.Object, &p); err != nil {
		return err
	}
	group := p.targets()
	if e.Type == "DELETED" {
		group = &targetgroup.Group{Source: group.Source}
	}
	if err := w.send(ctx, group); err != nil {
		return err
	}
	w.known[group.Source], w.version = true, p.Metadata.ResourceVersion
	if e.Type == "DELETED" {
		delete(w.known, group.Source)
	}
	return nil
}

func (w *watcher) send(ctx context.Context, groups ...*targetgroup.Group) error {
	select {
	case w.updates <- groups:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// get asks for the node's pods, from the watcher's version on.
func (w *watcher) get(ctx context.Context, query url.Values) (io.ReadCloser, error) {
	address := w.server.JoinPath("api/v1/pods")
	if w.namespace != allNamespaces {
		address = w.server.JoinPath("api/v1/namespaces", w.namespace, "pods")
	}
	query.Set("fieldSelector", strings.TrimSuffix(nodeField+"="+w.node+","+w.selector.Field, ","))
	query.Set("labelSelector", w.selector.Label)
	query.Set("resourceVersion", w.version)
	address.RawQuery = query.Encode()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address.String(), nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept", "application/json")
	reply, err := w.client.Do(request)
	if err != nil {
		return nil, err
	}
	if reply.StatusCode != http.StatusOK {
		defer reply.Body.Close()
		text, _ := io.ReadAll(io.LimitReader(reply.Body, 4<<10))
		return nil, statusOf(reply.StatusCode, text)
	}
	return reply.Body, nil
}

// status is a refusal by the API server.
type status struct {
	Code    int
	Message string
	Details struct{ Causes []struct{ Reason string } }
}

func statusOf(code int, text []byte) *status {
	s := &status{Code: code, Message: http.StatusText(code)}
	_ = json.Unmarshal(text, s) // A proxy's refusal has only its code.
	return s
}

func (s *status) Error() string {
	return fmt.Sprintf("the API server answered %d: %s", s.Code, s.Message)
}

// lacksVersion reports whether the version asked for has expired, or lies ahead of a cluster that was restored.
func (s *status) lacksVersion() bool {
	isAhead := len(s.Details.Causes) > 0 && s.Details.Causes[0].Reason == "ResourceVersionTooLarge"
	return isAhead || s.Code == http.StatusGone
}
