// Package unplanned times the raw store while heavy queries crowd it, and how soon an engine refuses one.
// It also makes writes ahead of time, for test/fleet/compare too.
package unplanned

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/fleet"
)

var client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024, DisableCompression: true}}

// Batch is the write requests of each host for some time.
type Batch [][][]byte

// Record makes a fleet's requests for the scrapes after from and up to to, so that making them is not timed.
func Record(ctx context.Context, model fleet.Model, hosts int, from, to time.Time) (Batch, error) {
	var mu sync.Mutex
	batch := make(Batch, hosts)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		host, _ := strconv.Atoi(request.URL.Path[1:])
		body, err := io.ReadAll(request.Body)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		mu.Lock()
		defer mu.Unlock()
		batch[host] = append(batch[host], body)
	}))
	defer server.Close()
	urls := make([]string, hosts)
	for host := range urls {
		urls[host] = fmt.Sprint(server.URL, "/", host)
	}
	model.Late = 0
	writer, err := fleet.NewWriter(fleet.WriterConfig{Model: model, To: hosts, URLs: urls, Protocol: fleet.V1, Start: from.Add(time.Millisecond)})
	if err != nil {
		return nil, err
	}
	return batch, writer.Load(ctx, to)
}

// Send has all hosts write at once, to the URLs in turn. As a sender does, it tries again when asked to slow down.
func (all Batch) Send(ctx context.Context, urls ...string) error {
	var senders errgroup.Group
	for host, bodies := range all {
		senders.Go(func() error {
			for len(bodies) > 0 {
				switch status, text := call(ctx, http.MethodPost, urls[host%len(urls)], bodies[0]); {
				case status/100 == 2:
					bodies = bodies[1:]
				case status == http.StatusServiceUnavailable:
					time.Sleep(30 * time.Millisecond)
				default:
					return fmt.Errorf("%s: %d %s", urls[host%len(urls)], status, text)
				}
			}
			return nil
		})
	}
	return senders.Wait()
}

// call returns the status and body of a response. The status is 0 if there was none.
func call(ctx context.Context, method, url string, body []byte) (int, []byte) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return 0, []byte(err.Error())
	}
	response, err := client.Do(request)
	if err != nil {
		return 0, []byte(err.Error())
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	if err != nil {
		return 0, []byte(err.Error())
	}
	return response.StatusCode, body
}
