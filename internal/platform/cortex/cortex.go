// Package cortex readies a replica of Cortex for its start. It refuses the set-ups in which Cortex would hide samples
// or take them from anyone, and mends what a loss of power has left in its logs.
package cortex

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/prometheus/tsdb/chunks"

	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// prepared is the variable without which Cortex does not load the shipped file.
const prepared = "TERRACE_CORTEX=#"

// Start readies a replica, and then becomes the command, so that a supervisor's signals reach Cortex. It returns only an error,
// and reports to out what it does and waits for.
func Start(ctx context.Context, command []string, out io.Writer) error {
	program, err := exec.LookPath(command[0])
	if err != nil {
		return err
	}
	env := append(os.Environ(), prepared)
	s, err := readSettings(command[1:], env)
	if err != nil {
		return err
	}
	env = slices.DeleteFunc(env, func(variable string) bool { return strings.HasPrefix(variable, zoneVariable) })
	s.tellRing = func(past history) error {
		return s.herald(ctx, command, append(slices.Clip(env), past.variable()), out)
	}
	serving := withHistogramLimit(ctx, command)
	past, err := s.prepare(ctx, announceFor, holdFor, out)
	if err != nil {
		return err
	}
	return syscall.Exec(program, serving, append(env, past.variable()))
}

// withHistogramLimit has Cortex take as large a native histogram as an agent does, with room for counts that an agent sends as floats.
// Its file has no such setting, and a release from before the limit has no such flag.
func withHistogramLimit(ctx context.Context, command []string) []string {
	const flag, limit = "validation.max-native-histogram-size-bytes", "2097152"
	if _, given := flagValue(command[1:], flag); given {
		return command
	}
	if help, _ := exec.CommandContext(ctx, command[0], "-help").CombinedOutput(); !strings.Contains(string(help), flag) {
		return command
	}
	return slices.Insert(slices.Clone(command), 1, "-"+flag+"="+limit)
}

// prepare returns once Cortex may be started, and its start has been announced for some time. That is longer if it is held back.
func (s settings) prepare(ctx context.Context, announced, held time.Duration, out io.Writer) (history, error) {
	if err := s.checkGuarded(); err != nil {
		return history{}, err
	}
	if err := s.awaitSharedBucket(ctx, out); err != nil {
		return history{}, err
	}
	// It is asked first, so that replicas which start together do not take each other for a ring that has run on.
	others := s.running(ctx)
	tell, stop, err := s.announce(ctx)
	if err != nil {
		return history{}, err
	}
	defer stop()
	found := s.inspect()
	whole, err := s.mendTenants(out)
	if err != nil {
		return history{}, err
	}
	found.reaches(whole)
	tell(found)
	began := time.Now()
	if s.isEnough(others) && !found.intact {
		s.holdBack(ctx, began.Add(held), out)
	}
	if !found.intact && s.tellRing != nil && others > 0 {
		if err := s.tellRing(found.history); err != nil && ctx.Err() == nil {
			_, _ = fmt.Fprintln(out, "The ring hears that this replica may have lost writes only as it joins:", err)
		}
		began = time.Now() // Readers have yet to hear it from the leader.
	}
	if await.Sleep(ctx, announced-time.Since(began)); ctx.Err() == nil && !found.intact {
		if err := found.save(s.Storage.TSDB.Dir); err != nil {
			_, _ = fmt.Fprintln(out, "The next start will be taken for a loss of writes:", err)
		}
	}
	return found.history, ctx.Err()
}

func (s settings) mendTenants(out io.Writer) (whole extent, _ error) {
	tenants, err := folders(s.Storage.TSDB.Dir)
	for _, tenant := range tenants {
		dir, one := filepath.Join(s.Storage.TSDB.Dir, tenant), extent{series: map[chunks.HeadSeriesRef]bool{}}
		if err := mendLogs(dir, &one, out); errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			return whole, fmt.Errorf("%s: %w; nothing is lost, and the replica starts once its disk has room", dir, err)
		} else if err != nil {
			return whole, fmt.Errorf("%s: %w; to go on, move that folder away, and the other replicas will cover for it", dir, err)
		}
		whole = whole.with(one)
	}
	return whole, err
}

func (s settings) checkGuarded() error {
	for _, port := range []struct {
		address string
		tls     serverTLS
	}{{s.Server.HTTPAddress, s.Server.HTTPTLS}, {s.Server.GRPCAddress, s.Server.GRPCTLS}} {
		resolved, err := net.ResolveTCPAddr("tcp", net.JoinHostPort(port.address, "0"))
		if err != nil {
			return err
		}
		if !resolved.IP.IsLoopback() && port.tls.Cert == "" {
			return fmt.Errorf("the address %q is beyond loopback, and Cortex believes whoever reaches it; make certificates with terrace certs, and set TLS, CERT and CA", port.address)
		}
	}
	return nil
}

// awaitSharedBucket keeps a ring from starting with a bucket for each machine. Each would then answer without the others' blocks.
//
// As shipped, the bucket is a folder beside those of the replicas. So it is shared if theirs can be seen. A majority is enough:
// those who cannot see one never start.
func (s settings) awaitSharedBucket(ctx context.Context, out io.Writer) error {
	own, bucket := filepath.Dir(s.Storage.TSDB.Dir), filepath.Clean(s.Storage.Filesystem.Dir)
	data, tsdb := filepath.Dir(own), filepath.Base(s.Storage.TSDB.Dir)
	if s.Storage.Backend != "filesystem" || filepath.Dir(bucket) != data {
		return nil
	}
	if err := os.MkdirAll(s.Storage.TSDB.Dir, 0o750); err != nil {
		return err
	}
	const pause, sayEvery = 100 * time.Millisecond, 100
	for tries := 1; ; tries++ {
		names, err := folders(data)
		if err != nil {
			return err
		}
		var replicas []string
		for _, name := range names {
			if _, err := os.Stat(filepath.Join(data, name, tsdb)); err == nil {
				replicas = append(replicas, name)
			}
		}
		if len(replicas) > len(s.Gossip.Members)/2 {
			return nil
		}
		unshared := fmt.Errorf("%s has the folders of %d of the %d replicas (%s), so its bucket is not known to be shared; start the others with the same DATA, or on separate machines give blocks_storage an object store",
			data, len(replicas), len(s.Gossip.Members), strings.Join(replicas, ", "))
		if tries%sayEvery == sayEvery/5 {
			_, _ = fmt.Fprintln(out, "Waiting:", unshared)
		}
		if !await.Sleep(ctx, pause) {
			return unshared
		}
	}
}

// folders returns the names of the folders in dir, and of the links there. A dir that does not exist has none.
func folders(dir string) (names []string, _ error) {
	entries, err := os.ReadDir(dir)
	if os.IsNotExist(err) {
		return nil, nil
	}
	for _, entry := range entries {
		if !entry.Type().IsRegular() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}
