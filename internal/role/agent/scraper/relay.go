package scraper

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"
	commonconfig "github.com/prometheus/common/config"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/scrape"
)

// Prometheus's scrape loop lets its caller supply connections, and nothing above them. The bytes on a connection to a target
// do not say how large a page is: it may be compressed, and under TLS. So the loop is connected to a relay in this process,
// which fetches the page with the job's own client and passes it on plain, to be charged as it arrives.

// These parameters of the loop's requests are for the relay. No target sees them.
const (
	jobParameter    = "__terrace_job"
	schemeParameter = "__terrace_scheme"
	socketParameter = "__terrace_socket"
)

// relay fetches pages for the scrape loops.
type relay struct {
	mu   sync.Mutex
	jobs map[string]*relayedJob
}

type relayedJob struct {
	settings commonconfig.HTTPClientConfig
	limit    int64
	// clients are by the path of a Unix socket, or "" for the network.
	clients map[string]*http.Client
}

// takeOver points jobs at the relay, in place of those that it had.
func (r *relay) takeOver(jobs []*config.ScrapeConfig) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, job := range r.jobs {
		for _, client := range job.clients {
			client.CloseIdleConnections()
		}
	}
	r.jobs = map[string]*relayedJob{}
	for _, job := range jobs {
		r.jobs[job.JobName] = &relayedJob{settings: job.HTTPClientConfig, limit: int64(job.BodySizeLimit), clients: map[string]*http.Client{}}
		job.HTTPClientConfig = commonconfig.HTTPClientConfig{}
		job.RelabelConfigs = append(job.RelabelConfigs,
			setLabel(model.ParamLabelPrefix+jobParameter, job.JobName),
			copyLabel(model.ParamLabelPrefix+schemeParameter, model.SchemeLabel), setLabel(model.SchemeLabel, "http"),
			copyLabel(model.ParamLabelPrefix+socketParameter, scrape.UnixSocketLabel), setLabel(scrape.UnixSocketLabel, ""),
		)
	}
}

// client returns a job's client, and its limit on a page.
func (r *relay) client(name, socket string) (*http.Client, int64, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	job := r.jobs[name]
	if job == nil {
		return nil, 0, errors.New("a reload has removed the job")
	}
	if job.clients[socket] == nil {
		var options []commonconfig.HTTPClientOption
		if socket != "" {
			options = append(options, commonconfig.WithDialContextFunc(func(ctx context.Context, _, _ string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, "unix", socket)
			}))
		}
		client, err := commonconfig.NewClientFromConfig(job.settings, name, options...)
		if err != nil {
			return nil, 0, err
		}
		job.clients[socket] = client
	}
	return job.clients[socket], job.limit, nil
}

// serve answers the requests on a loop's connection, until that or ctx ends.
func (r *relay) serve(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	in, out := bufio.NewReader(conn), bufio.NewWriter(conn)
	for {
		request, err := http.ReadRequest(in)
		if err != nil {
			return
		}
		answer := &http.Response{ProtoMajor: 1, ProtoMinor: 1}
		if err := r.fetch(request.WithContext(ctx), answer); err != nil {
			// The loop logs the status as the cause of the failure.
			answer.StatusCode, answer.Status = http.StatusBadGateway, strings.Join(strings.Fields(err.Error()), " ")
		}
		// A page that was cut short lacks its last chunk, so the loop fails the scrape.
		if cmp.Or(answer.Write(out), out.Flush()) != nil {
			return
		}
	}
}

// fetch fills in the answer to a loop's request. Writing the answer reads the page, and closes it.
func (r *relay) fetch(request *http.Request, answer *http.Response) error {
	query := request.URL.Query()
	client, limit, err := r.client(query.Get(jobParameter), query.Get(socketParameter))
	if err != nil {
		return err
	}
	request.RequestURI, request.URL.Scheme, request.URL.Host, request.Host = "", query.Get(schemeParameter), request.Host, ""
	for _, own := range []string{jobParameter, schemeParameter, socketParameter} {
		query.Del(own)
	}
	request.URL.RawQuery = query.Encode()
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	if answer.StatusCode = response.StatusCode; response.StatusCode != http.StatusOK {
		response.Body.Close()
		return nil
	}
	page, encoding := io.Reader(response.Body), response.Header["Content-Encoding"]
	if response.Header.Get("Content-Encoding") == "gzip" {
		if page, err = gzip.NewReader(page); err != nil {
			response.Body.Close()
			return err
		}
		encoding = nil
	}
	if limit > 0 {
		page = io.LimitReader(page, limit) // The loop fails a page of this size, and would then read the rest.
	}
	answer.Header = http.Header{"Content-Type": response.Header["Content-Type"], "Content-Encoding": encoding}
	answer.ContentLength, answer.TransferEncoding = -1, []string{"chunked"}
	answer.Body = struct {
		io.Reader
		io.Closer
	}{page, response.Body}
	return nil
}
