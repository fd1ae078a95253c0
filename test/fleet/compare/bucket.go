//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/port"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// startBucket starts a MinIO on loopback, which lasts until the row ends. It returns the location of a store in it.
func (b *bench) startBucket(ctx context.Context) (location string, _ error) {
	const key = "comparison"
	dir := filepath.Join(b.dir, "minio")
	data, keys := filepath.Join(dir, "data"), filepath.Join(dir, "keys")
	free, err := port.Free()
	err = errors.Join(err, os.MkdirAll(filepath.Join(data, "metrics"), 0o755)) // MinIO takes a folder for a bucket.
	err = errors.Join(err, os.WriteFile(keys, fmt.Appendf(nil, "[default]\naws_access_key_id = %[1]s\naws_secret_access_key = %[1]s\n", key), 0o600))
	if err != nil {
		return "", err
	}
	address := port.Address(free)
	command := exec.CommandContext(context.WithoutCancel(ctx), "minio", "server", "--quiet", "--certs-dir", filepath.Join(dir, "certs"), "--address", address, data)
	command.Env = append(os.Environ(), "MINIO_ROOT_USER="+key, "MINIO_ROOT_PASSWORD="+key,
		"MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_CI_CD=1")
	server, err := rig.Spawn(command, dir+".log")
	if err != nil {
		return "", err
	}
	b.cleanups = append(b.cleanups, func() error { return server.Stop(syscall.SIGKILL) })
	for {
		_, err := get(ctx, "http://"+address+"/minio/health/cluster")
		if err == nil {
			return "s3://metrics/terrace?" + url.Values{"endpoint": {"http://" + address}, "credentials": {keys}}.Encode(), nil
		}
		if !server.Running() || !await.Sleep(ctx, 100*time.Millisecond) {
			return "", fmt.Errorf("MinIO did not start: %w", err)
		}
	}
}
