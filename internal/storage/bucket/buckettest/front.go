package buckettest

import (
	"bytes"
	"context"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// Front stands between one process and a Server, and holds or mistreats its requests when told to.
type Front struct {
	// Location is the bucket's, by way of the front.
	Location string

	ctx      context.Context
	endpoint string
	client   http.Client
	percent  atomic.Int64
	delay    atomic.Int64
	// heldUntil is a Unix millisecond.
	heldUntil  atomic.Int64
	mistreated atomic.Int64
	refusing   atomic.Bool
}

// NewFront returns a front for a location from NewLocation. It lasts until the test ends.
func (s *Server) NewFront(t testing.TB, location string) *Front {
	f := &Front{ctx: t.Context(), endpoint: s.Endpoint, client: http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}}
	server := httptest.NewServer(http.HandlerFunc(f.serve))
	t.Cleanup(server.Close)
	f.Location = strings.Replace(location, url.QueryEscape(s.Endpoint), url.QueryEscape(server.URL), 1)
	return f
}

// Mistreat has a share of the requests meet a fault from now on.
func (f *Front) Mistreat(percent int64) { f.percent.Store(percent) }

// Delay has each request wait for so long from now on.
func (f *Front) Delay(each time.Duration) { f.delay.Store(int64(each)) }

// Refuse says whether each request has its connection closed from now on, as when the bucket is down.
func (f *Front) Refuse(all bool) { f.refusing.Store(all) }

// Mistreated counts the requests that have met a fault.
func (f *Front) Mistreated() int64 { return f.mistreated.Load() }

// Hold makes requests wait for so long, in place of any earlier hold. They then arrive, even if their sender has given up.
func (f *Front) Hold(length time.Duration) { f.heldUntil.Store(time.Now().Add(length).UnixMilli()) }

var frontFaults = []string{"lost", "reply lost", "late", "slow", "repeated at once", "repeated later", "reply cut short", "500 after success"}

func (f *Front) serve(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil || f.refusing.Load() {
		panic(http.ErrAbortHandler)
	}
	for time.Now().UnixMilli() < f.heldUntil.Load() && f.ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
	time.Sleep(time.Duration(f.delay.Load()))
	fault := ""
	if rand.Int64N(100) < f.percent.Load() {
		fault = frontFaults[rand.IntN(len(frontFaults))]
		f.mistreated.Add(1)
	}
	sendLater := func() { time.AfterFunc(rand.N(25*time.Second), func() { _, _, _, _ = f.forward(r, body) }) }
	switch fault {
	case "lost":
		panic(http.ErrAbortHandler)
	case "late":
		sendLater()
		panic(http.ErrAbortHandler)
	case "slow":
		time.Sleep(rand.N(1 + rand.N(3*time.Second)))
	case "repeated at once":
		_, _, _, _ = f.forward(r, body)
	case "repeated later":
		sendLater()
	}
	status, header, reply, err := f.forward(r, body)
	switch {
	case err != nil, fault == "reply lost":
		panic(http.ErrAbortHandler)
	case fault == "500 after success":
		w.WriteHeader(http.StatusInternalServerError)
		return
	case fault == "reply cut short":
		reply = reply[:rand.IntN(len(reply)+1)]
	}
	maps.Copy(w.Header(), header)
	w.WriteHeader(status)
	_, _ = w.Write(reply)
}

// forward keeps the header Host, which the signature covers.
func (f *Front) forward(r *http.Request, body []byte) (status int, _ http.Header, reply []byte, _ error) {
	request, err := http.NewRequestWithContext(f.ctx, r.Method, f.endpoint+r.RequestURI, bytes.NewReader(body))
	if err != nil {
		return 0, nil, nil, err
	}
	request.Header, request.Host = r.Header.Clone(), r.Host
	response, err := f.client.Do(request)
	if err != nil {
		return 0, nil, nil, err
	}
	defer response.Body.Close()
	reply, err = io.ReadAll(response.Body)
	return response.StatusCode, response.Header, reply, err
}
