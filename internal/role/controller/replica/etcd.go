package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/features"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// errCannotResume ends the process, since etcd keeps its files locked after a failed start.
var errCannotResume = errors.New("cannot start etcd from its disk")

// server is one run of etcd.
type server struct {
	*etcdserver.EtcdServer
	client  *clientv3.Client
	handler http.Handler
	// founder is set if this run began a cluster.
	founder bool
	// damaged takes the failure of a record's checksum.
	damaged chan error
}

// start runs etcd. The embed package is not used, because the peer port must answer before etcd runs.
func (r *Replica) start(m move, members map[string]string) (*server, error) {
	// From here on this replica may vote, so it must not tell another that it is empty.
	if m != found {
		r.setDisk(unread)
	}
	cluster := types.URLsMap{}
	for id, url := range members {
		var err error
		if cluster[id], err = types.NewURLs([]string{url}); err != nil {
			return nil, err
		}
	}
	s := &server{founder: m == found, damaged: make(chan error, 1)}
	log := zap.New(logCore{r.Log, r.checkDisk}, zap.WithFatalHook(zapcore.WriteThenPanic))
	err := s.open(config.ServerConfig{
		Name: r.ID, DataDir: r.Dir, PeerURLs: cluster[r.ID], PeerTLSInfo: r.tls, Logger: log,
		InitialPeerURLsMap: cluster, InitialClusterToken: "terrace", NewCluster: m == found, ForceNewCluster: m == salvage,

		TickMs: 50, ElectionTicks: 20, InitialElectionTickAdvance: true, PreVote: true,
		// A new member gets a snapshot and a short log, and history lasts only long enough for a watch to follow it.
		SnapshotCount: 1000, SnapshotCatchUpEntries: 200, MaxSnapFiles: 2, MaxWALFiles: 2,
		AutoCompactionMode: "periodic", AutoCompactionRetention: time.Minute,
		// A plan is one record, and one member's expiry can release all of its sources.
		MaxRequestBytes: 64 << 20, MaxTxnOps: 1 << 20,
		// Past a quota etcd refuses every write until a client clears its alarm, and no client port is open. The
		// quota counts the file, which never shrinks. Compaction bounds it instead, since freed pages are used again.
		QuotaBackendBytes: -1,

		BackendFreelistType: bbolt.FreelistMapType, AuthToken: "simple", BcryptCost: 10, MaxLearners: 1,
		WarningApplyDuration: time.Second, WarningUnaryRequestDuration: time.Second, DowngradeCheckTime: time.Minute,
		V2Deprecation: config.V2DeprDefault, ServerFeatureGate: features.NewDefaultServerFeatureGate(r.ID, log),
	})
	if err != nil {
		if m == resume || m == salvage {
			// The files passed inspect, and etcd reports a full disk as it does damage: by a panic that has lost its cause.
			err = fmt.Errorf("%w: %w; the catalog is left as it is, so check that %s has room and can be written", errCannotResume, err, r.Dir)
			r.DiskFailed(err)
			return nil, err
		}
		// The disk was empty, and this member has done nothing yet.
		return nil, fmt.Errorf("cannot start etcd: %w", errors.Join(err, os.RemoveAll(r.Dir)))
	}
	s.Start()
	s.client, s.handler = v3client.New(s.EtcdServer), etcdhttp.NewPeerHandler(log, s.EtcdServer)
	return s, nil
}

func (s *server) open(cfg config.ServerConfig) (err error) {
	defer catch(&err)
	s.EtcdServer, err = etcdserver.NewServer(cfg)
	return err
}

// stop does not hand over the leadership, which would wait for replicas that may be stopping too.
func (s *server) stop() {
	_ = s.client.Close() // reports only that its context was cancelled
	s.HardStop()
}

// unused reports whether the cluster has had no election that this member knows of. Its first term is 1,
// but a member that starts from a disk reports term 0 until it has applied something.
func (s *server) unused() bool { return s.founder && s.Term() <= 1 && s.Leader() == 0 }

// working reports whether a read through a majority succeeds now.
func (s *server) working(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, askTimeout*3/4)
	defer cancel()
	_, err := s.revision(ctx)
	return err == nil
}

// logCore passes etcd's errors to the node's log, and the rest of what it says to the debug level.
type logCore struct {
	log *slog.Logger
	// fatal gets the cause of a failure that etcd is about to panic for.
	fatal func(error)
}

func slogLevel(level zapcore.Level) slog.Level {
	if level >= zapcore.ErrorLevel {
		return slog.LevelError
	}
	return slog.LevelDebug
}

func (c logCore) Enabled(level zapcore.Level) bool {
	return level >= zapcore.InfoLevel && c.log.Enabled(context.Background(), slogLevel(level))
}

func (c logCore) With([]zapcore.Field) zapcore.Core { return c }
func (c logCore) Sync() error                       { return nil }

func (c logCore) Check(e zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if c.Enabled(e.Level) {
		return checked.AddCore(e, c)
	}
	return checked
}

func (c logCore) Write(e zapcore.Entry, fields []zapcore.Field) error {
	details := zapcore.NewMapObjectEncoder()
	for _, f := range fields {
		f.AddTo(details)
	}
	level := slogLevel(e.Level)
	if e.Message == "failed to update storage version" {
		level = slog.LevelDebug // a new member's first try comes too early, and the next succeeds
	}
	c.log.Log(context.Background(), level, "etcd: "+strings.TrimSpace(e.Message), "details", details.Fields)
	if cause, ok := details.Fields["error"]; ok && e.Level >= zapcore.PanicLevel {
		c.fatal(fmt.Errorf("%s: %v", e.Message, cause))
	}
	return nil
}
