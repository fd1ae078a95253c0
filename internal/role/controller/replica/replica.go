// Package replica is a store.Store on an embedded etcd that looks after its own membership.
//
// Raft assumes that a member never forgets, and no member can tell by itself that its disk was restored.
// So a replica that finds the others working without it does not use its disk: it has them remove the member
// that it was, and joins as a new one. It starts from its disk only when they need it for a majority.
// join.go has the whole decision. No client port is opened.
package replica

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// Config is the settings of a replica.
type Config struct {
	ID string
	// Dir is etcd's data directory. A disk that is given up is moved beside it.
	Dir string
	// ListenURL defaults to Cluster[ID].
	ListenURL string
	// Cluster maps the id of each replica to its URL.
	Cluster map[string]string
	TLS     TLS
	Log     *slog.Logger
	// Vouched reports whether this replica's records are known to be current. Only then may others
	// give up their disks for them.
	Vouched func() bool
	// DiskFailed, if set, is called when etcd cannot write, or cannot start from sound files. It can then be neither used nor stopped, and keeps its files locked,
	// so DiskFailed must replace the process. If it returns, the process ends.
	DiskFailed func(error)
}

// TLS names PEM files. Each replica presents its certificate both as a server and as a client.
type TLS struct {
	CertFile, KeyFile, CAFile string
	// Name, if set, is a host name that only the replicas' certificates have. It stands in for their addresses.
	Name string
	// Authorities, if set, returns the last usable contents of CAFile.
	Authorities func() string
}

// Replica is one member. Its Store methods fail, or wait, while it is joining.
type Replica struct {
	Config
	listen    *url.URL
	tls       transport.TLSInfo
	transport wire.HTTPTransport

	mu sync.Mutex
	// server is nil while etcd is not running. started is closed and replaced when it is set.
	server  *server
	started chan struct{}
	disk    disk
	// alone says that the last run ended because isLast. Only Run's goroutine uses it.
	alone bool
	// replacing is held while this replica changes the membership for another.
	replacing sync.Mutex
}

// New checks the settings.
func New(cfg Config) (*Replica, error) {
	if cfg.Cluster[cfg.ID] == "" {
		return nil, fmt.Errorf("--cluster has no entry for this replica's id %q; list every replica as id=url", cfg.ID)
	}
	if cfg.DiskFailed == nil {
		cfg.DiskFailed = func(error) {}
	}
	r := &Replica{Config: cfg, started: make(chan struct{}), disk: unread}
	scheme := "http"
	if cfg.TLS.CertFile != "" {
		scheme = "https"
		r.tls = transport.TLSInfo{CertFile: cfg.TLS.CertFile, KeyFile: cfg.TLS.KeyFile, TrustedCAFile: cfg.TLS.CAFile, ClientCertAuth: true, MinVersion: tls.VersionTLS13}
		if name := cfg.TLS.Name; name != "" {
			r.tls.ServerName, r.tls.AllowedHostnames, r.tls.SkipClientSANVerify = name, []string{name}, true
		}
	}
	parse := func(raw string) (*url.URL, error) {
		urls, err := types.NewURLs([]string{raw})
		if err != nil || urls[0].Scheme != scheme {
			return nil, fmt.Errorf("the replica URL %q must have the form %s://host:port", raw, scheme)
		}
		return &urls[0], nil
	}
	ids, hosts := map[string]string{}, []string{}
	for id, raw := range cfg.Cluster {
		u, err := parse(raw)
		if err != nil {
			return nil, err
		}
		hosts = append(hosts, u.Host)
		if other, taken := ids[raw]; taken {
			return nil, fmt.Errorf("--cluster gives %s and %s the same URL", min(id, other), max(id, other))
		}
		ids[raw] = id
	}
	var err error
	if r.listen, err = parse(cmp.Or(cfg.ListenURL, cfg.Cluster[cfg.ID])); err != nil {
		return nil, err
	}
	if scheme == "http" && !wire.IsLoopback(r.listen.Hostname()) {
		return nil, fmt.Errorf("the replica URL %s is beyond loopback, which needs mutual TLS; make certificates with terrace certs, and give --certs", r.listen)
	}
	return r, bypassProxy(hosts)
}

// Run keeps the replica a member until the context ends.
func (r *Replica) Run(ctx context.Context) (err error) {
	for err == nil && ctx.Err() == nil {
		trusting, cancel := r.whileTrustHolds(ctx)
		err = r.serve(trusting)
		cancel()
	}
	return err
}

// serve is Run for one set of trusted authorities.
func (r *Replica) serve(ctx context.Context) error {
	roundTripper, err := transport.NewTransport(r.tls, askTimeout)
	if err != nil {
		return err
	}
	r.transport = wire.HTTPTransport{Client: &http.Client{Transport: roundTripper}}
	listener, err := transport.NewListener(r.listen.Host, r.listen.Scheme, &r.tls)
	if err != nil {
		return fmt.Errorf("cannot listen for the other replicas: %w", err)
	}
	defer listener.Close()
	mux := http.NewServeMux()
	standingMethod.Handle(wire.HTTPServer{Mux: mux}, r.standing)
	moveMethod.Handle(wire.HTTPServer{Mux: mux}, r.replace)
	replaceMethod.Handle(wire.HTTPServer{Mux: mux}, func(ctx context.Context, id string) (map[string]string, error) {
		return r.replace(ctx, address{id, r.Cluster[id]})
	})
	// A joining member asks this, and etcd would answer only through a majority that may need that member.
	mux.HandleFunc(etcdserver.DowngradeEnabledPath, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "false") })
	mux.HandleFunc("/", func(w http.ResponseWriter, req *http.Request) {
		if s := r.running(); s != nil {
			s.handler.ServeHTTP(w, req)
		} else {
			http.Error(w, errStopped.Error(), http.StatusServiceUnavailable)
		}
	})
	peers := &http.Server{Handler: wire.Only(mux), ReadHeaderTimeout: time.Minute, ErrorLog: slog.NewLogLogger(r.Log.Handler(), slog.LevelDebug)}
	peers.ConnState = closeAtCertificatesEnd()
	if r.tls.Empty() { // or else the listener lets only replicas in
		peers.BaseContext = func(net.Listener) context.Context { return wire.WithCaller(context.Background(), wire.Local) }
	}
	go func() { _ = peers.Serve(listener) }() // ends when it is closed
	defer peers.Close()
	defer r.transport.Client.CloseIdleConnections()

	for backoff := poll; ctx.Err() == nil; {
		s, err := r.join(ctx)
		if errors.Is(err, errDiskInUse) || errors.Is(err, errCannotResume) {
			return err
		}
		if err == nil {
			began := time.Now()
			r.setRunning(s)
			err = r.supervise(ctx, s)
			r.setRunning(nil)
			s.stop()
			if time.Since(began) > time.Minute {
				backoff = poll
			}
			if errors.Is(err, errRemoved) {
				err = errors.Join(err, r.setAside("removed"))
			}
		}
		if ctx.Err() == nil {
			r.Log.Warn("The replica will join again", "reason", err)
		}
		await.Sleep(ctx, backoff)
		backoff = min(2*backoff, 5*time.Second)
	}
	return nil
}

var errStopped = errors.New("this replica is not a member at present")

func (r *Replica) running() *server {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.server
}

func (r *Replica) setRunning(s *server) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.server, r.disk = s, unread
	if s != nil {
		close(r.started)
		r.started = make(chan struct{})
	}
}

func (r *Replica) setDisk(d disk) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.disk = d
}
