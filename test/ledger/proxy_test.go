//go:build linux

package ledger

import (
	"bytes"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"time"
)

// proxy stands between one process and the bucket's server, and mistreats some of the requests.
type proxy struct {
	ledger   *ledger
	endpoint string
	// location is the bucket's, by way of the proxy.
	location string
	// percent of the requests meet a fault.
	percent atomic.Int64
	// heldUntil is the Unix millisecond until which requests wait. They then arrive, whoever has given up.
	heldUntil atomic.Int64
}

func newProxy(l *ledger, endpoint, location string) *proxy {
	p := &proxy{ledger: l, endpoint: endpoint}
	server := httptest.NewServer(p)
	l.t.Cleanup(server.Close)
	p.location = strings.Replace(location, url.QueryEscape(endpoint), url.QueryEscape(server.URL), 1)
	return p
}

var proxyFaults = []string{"lost", "reply lost", "late", "slow", "repeated at once", "repeated later", "reply cut short", "500 after success"}

func (p *proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	time.Sleep(time.Until(time.UnixMilli(p.heldUntil.Load())))
	fault := ""
	if rand.Int64N(100) < p.percent.Load() {
		fault = proxyFaults[rand.IntN(len(proxyFaults))]
		p.ledger.count("requests mistreated")
	}
	sendLater := func() { time.AfterFunc(rand.N(25*time.Second), func() { _, _, _, _ = p.forward(r, body) }) }
	switch fault {
	case "lost":
		panic(http.ErrAbortHandler)
	case "late":
		sendLater()
		panic(http.ErrAbortHandler)
	case "slow":
		time.Sleep(rand.N(1 + rand.N(3*time.Second)))
	case "repeated at once":
		_, _, _, _ = p.forward(r, body)
	case "repeated later":
		sendLater()
	}
	status, header, reply, err := p.forward(r, body)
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
func (p *proxy) forward(r *http.Request, body []byte) (status int, _ http.Header, reply []byte, _ error) {
	request, err := http.NewRequestWithContext(p.ledger.t.Context(), r.Method, p.endpoint+r.RequestURI, bytes.NewReader(body))
	if err != nil {
		return 0, nil, nil, err
	}
	request.Header, request.Host = r.Header.Clone(), r.Host
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, nil, nil, err
	}
	defer response.Body.Close()
	reply, err = io.ReadAll(response.Body)
	return response.StatusCode, response.Header, reply, err
}
