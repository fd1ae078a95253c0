package buckettest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// cephConfig takes the monitor's address, the data folder and the folder of Ceph's libraries. The OSDs share a host, so
// they are told to hold copies for each other, and to report each other's failures.
const cephConfig = `[global]
fsid = 11111111-1111-1111-1111-111111111111
mon_host = v2:%[1]s
public_addr = 127.0.0.1
cluster_addr = 127.0.0.1
auth_cluster_required = none
auth_service_required = none
auth_client_required = none
ms_mon_client_mode = crc
run_dir = %[2]s
crash_dir = %[2]s
admin_socket = ""
log_file = %[2]s/$name.log
mon_cluster_log_file = %[2]s/cluster.log
mon_data = %[2]s/mon
mon_data_avail_crit = 1
osd_data = %[2]s/osd$id
rgw_data = %[2]s/gateway
plugin_dir = %[3]s/ceph
erasure_code_dir = %[3]s/ceph/erasure-code
osd_class_dir = %[3]s/rados-classes
osd_pool_default_size = 3
osd_pool_default_pg_num = 8
osd_crush_chooseleaf_type = 0
mon_osd_reporter_subtree_level = osd
bluestore_block_size = 4294967296
osd_memory_target = 1073741824
rgw_thread_pool_size = 32
`

// StartCeph starts a Ceph that keeps three copies in sparse files of 4 GiB. Its processes are named "mon", "osd0",
// "osd1", "osd2" and "gateway".
//
// It skips the test unless TERRACE_TEST_CEPH says where Debian's ceph-mon, ceph-osd and radosgw are: / if they are
// installed, or else the folder into which they and their libraries were unpacked.
func StartCeph(t testing.TB) *Server {
	t.Helper()
	root := os.Getenv("TERRACE_TEST_CEPH")
	if root == "" {
		t.Skip("install Debian's ceph-mon, ceph-osd and radosgw, and set TERRACE_TEST_CEPH=/")
	}
	classes, err := filepath.Glob(filepath.Join(root, "usr/lib/*/rados-classes"))
	require.NoError(t, err)
	require.Len(t, classes, 1, "there is no Ceph under %s", root)
	libraries := filepath.Dir(classes[0])
	searched := []string{libraries, libraries + "/ceph", filepath.Dir(libraries), filepath.Join(root, "lib", filepath.Base(libraries))}

	monitor, gateway := freeAddress(t), freeAddress(t)
	s := newServer(t, gateway,
		"LD_LIBRARY_PATH="+strings.Join(searched, ":"), "PYTHONPATH="+filepath.Join(root, "usr/lib/python3/dist-packages"))
	require.NoError(t, os.WriteFile(s.path("ceph.conf"), fmt.Appendf(nil, cephConfig, monitor, s.dir, libraries), 0o600))
	tool := func(name string, args ...string) []string {
		return append([]string{filepath.Join(root, "usr/bin", name), "-c", s.path("ceph.conf")}, args...)
	}
	run := func(name string, args ...string) {
		output, err := s.command(tool(name, args...)...).CombinedOutput()
		require.NoError(t, err, "%s: %s", name, output)
	}

	run("ceph-mon", "-i", "a", "--mkfs", "--public-addr", "v2:"+monitor)
	s.start("mon", tool("ceph-mon", "-i", "a", "-f", "--public-addr", "v2:"+monitor)...)
	for _, number := range []string{"0", "1", "2"} {
		uuid := "22222222-2222-2222-2222-22222222222" + number
		require.NoError(t, os.Mkdir(s.path("osd"+number), 0o700))
		run("ceph", "--connect-timeout", "60", "osd", "new", uuid)
		run("ceph-osd", "-i", number, "--mkfs", "--osd-uuid", uuid)
		s.start("osd"+number, tool("ceph-osd", "-i", number, "-f")...)
	}
	s.start("gateway", tool("radosgw", "-f", "-n", "client.gateway", "--rgw-frontends", "beast endpoint="+gateway)...)
	run("radosgw-admin", "user", "create", "--uid", "test", "--display-name", "test", "--access-key", accessKey, "--secret", secretKey)
	s.awaitReady()
	return s
}
