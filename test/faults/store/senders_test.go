//go:build linux

package store

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

const (
	// hostsPerSender keeps a process's connections within a usual limit of open files.
	hostsPerSender = 2500
	// Hosts start during ramp. By the end of warmUp, all but the late ones have connected and made their series.
	ramp, warmUp = 60 * time.Second, 90 * time.Second
)

var senderJob = flag.String("sender", "", "run no test, and send what this job says; BenchmarkFleet sets it")

// job is the work of one sender process.
type job struct {
	Hosts fleet.WriterConfig
	// The hosts write to URL if that is set, and otherwise each through a client of its own to Site.
	URL  string
	Site access
	// Record is where the process saves what was acknowledged, once it gets SIGTERM.
	Record string
}

func runSender(encoded string) {
	var j job
	err := json.Unmarshal([]byte(encoded), &j)
	if err == nil {
		err = j.run()
	}
	if err != nil {
		log.Fatal(err)
	}
}

func (j job) run() error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	config, err := j.writerConfig()
	if err != nil {
		return err
	}
	writer, err := fleet.NewWriter(config)
	if err != nil {
		return err
	}
	err = writer.Live(ctx)
	if err != nil {
		return err
	}
	log.Printf("%+v", writer.Stats())
	return writer.Record().Save(j.Record)
}

func (j job) writerConfig() (fleet.WriterConfig, error) {
	config := j.Hosts
	if j.URL != "" {
		config.URLs = []string{j.URL}
		return config, nil
	}
	all := forwarders{}
	for host := config.From; host < config.To; host++ {
		identity, writer := agentNumbered(host)
		client, err := j.Site.client(identity)
		if err != nil {
			return config, err
		}
		all[identity.ID] = &forwarder{client: client, writer: writer}
		config.URLs = append(config.URLs, fmt.Sprintf("forwarder://%s/%s", identity.ID, fleet.HostName(host)))
	}
	config.Transport = all
	return config, nil
}

// forwarders is a transport that hands each request to the forwarder which its URL names.
type forwarders map[string]*forwarder

func (f forwarders) RoundTrip(r *http.Request) (*http.Response, error) {
	defer r.Body.Close()
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return nil, err
	}
	err = f[r.URL.Host].forward(r.Context(), r.URL.Path[1:], body)
	if err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
}

// forwarder calls the store as one host's agent would, one write at a time, with its own certificate and connections.
type forwarder struct {
	client *storeapi.Client
	writer header.Writer
	newest storeapi.Positions
}

func (f *forwarder) forward(ctx context.Context, host string, body []byte) error {
	sent, err := remotewrite.Decode(body)
	if err != nil {
		return err
	}
	reply, err := f.client.Append(ctx, storeapi.Write{Writer: f.writer, Series: sent, Newest: f.newest})
	if err != nil {
		return err
	}
	if len(reply.Refusals) > 0 || len(reply.Verdicts) > 0 {
		log.Fatalf("%s got %+v", host, reply)
	}
	for _, receipt := range reply.Receipts {
		f.newest = storeapi.Positions{receipt.Position.Log: receipt.Position}
	}
	return nil
}

// liveFleet is sender processes that are writing.
type liveFleet struct {
	b       *testing.B
	senders []*rig.Child
	// output is the senders' log, and saved has the file of each one's record.
	output string
	saved  []string
	// record is set by stop.
	record *fleet.Record
}

// startFleet returns once the hosts have warmed up. The job says only where they write.
func startFleet(b *testing.B, j job) *liveFleet {
	dir := b.TempDir()
	f := &liveFleet{b: b, output: filepath.Join(dir, "senders.log")}
	model := fleet.DefaultModel()
	model.Seed = *fleetSeed
	for from := 0; from < *fleetHosts; from += hostsPerSender {
		j.Hosts = fleet.WriterConfig{Model: model, From: from, To: min(from+hostsPerSender, *fleetHosts), Protocol: fleet.V1, Start: time.Now().Add(-*fleetPast), Ramp: ramp, Once: true}
		j.Record = filepath.Join(dir, fmt.Sprint("record-", from))
		encoded, err := json.Marshal(j)
		require.NoError(b, err)
		command := exec.Command(os.Args[0], "-sender", string(encoded))
		command.Env = append(os.Environ(), "GOMAXPROCS=2")
		sender, err := rig.Spawn(command, f.output)
		require.NoError(b, err)
		f.senders = append(f.senders, sender)
		f.saved = append(f.saved, j.Record)
	}
	time.Sleep(warmUp)
	return f
}

func (f *liveFleet) stop() {
	var stopping errgroup.Group
	for _, sender := range f.senders {
		stopping.Go(func() error { return sender.Stop(syscall.SIGTERM) })
	}
	err := stopping.Wait()
	output, _ := os.ReadFile(f.output)
	log.Printf("The senders said:\n%s", output)
	require.NoError(f.b, err)
	f.record, err = fleet.ReadRecords(f.saved...)
	require.NoError(f.b, err)
}
