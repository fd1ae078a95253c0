package ecosystem

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// This file stands in for a kubelet and its runtime. A pod is a process whose root is the unpacked image, read-only, with the pod's volumes.
// It has no cgroup, and keeps all its capabilities.

// output runs a program to its end.
func output(t *testing.T, env []string, program string, args ...string) ([]byte, error) {
	command := exec.CommandContext(t.Context(), program, args...)
	command.Env = append(os.Environ(), env...)
	return command.CombinedOutput()
}

func mustOutput(t *testing.T, env []string, program string, args ...string) []byte {
	t.Helper()
	out, err := output(t, env, program, args...)
	require.NoError(t, err, "%s %v: %s", program, args, out)
	return out
}

func decode[T any](t *testing.T, text []byte) (value T) {
	t.Helper()
	require.NoError(t, json.Unmarshal(text, &value), "%s", text)
	return value
}

// object returns the API server's reply to a call.
func object[T any](k *kube, method, path, body string) T {
	k.t.Helper()
	text, err := k.tryAs(kubeToken, method, path, body)
	require.NoError(k.t, err)
	return decode[T](k.t, text)
}

type image struct{ layers, entrypoint []string }

// releasedImage builds a release, and has skopeo take this machine's image out of it. That checks every digest.
func releasedImage(t *testing.T) (i image) {
	dir := t.TempDir()
	mustOutput(t, []string{"VERSION=v1.2.3", "ARCHES=" + runtime.GOARCH}, "../../../deploy/release", dir)
	mustOutput(t, nil, "skopeo", "--insecure-policy", "copy", "oci-archive:"+dir+"/terrace_1.2.3.oci.tar", "dir:"+dir+"/image")
	type descriptor struct{ Digest string }
	pathOf := func(d descriptor) string { return filepath.Join(dir, "image", strings.TrimPrefix(d.Digest, "sha256:")) }
	manifest := decode[struct {
		Config descriptor
		Layers []descriptor
	}](t, []byte(fileText(t, dir+"/image/manifest.json")))
	for _, layer := range manifest.Layers {
		i.layers = append(i.layers, pathOf(layer))
	}
	i.entrypoint = decode[struct{ Config struct{ Entrypoint []string } }](t, []byte(fileText(t, pathOf(manifest.Config)))).Config.Entrypoint
	return i
}

// podSpec has the fields of a pod that a kubelet here acts on.
type podSpec struct {
	ServiceAccountName string
	Containers         []struct {
		Args []string
		Env  []struct {
			Name      string
			ValueFrom struct{ FieldRef struct{ FieldPath string } }
		}
		VolumeMounts   []struct{ Name, MountPath string }
		ReadinessProbe struct {
			HTTPGet struct {
				Host, Path string
				Port       json.Number
			}
		}
	}
	Volumes []volume
}

type volume struct {
	Name      string
	HostPath  *struct{ Path string }
	ConfigMap *struct{ Name string }
	Projected *struct{ Sources []projection }
}

type projection struct {
	Secret *struct {
		Name  string
		Items []struct{ Key, Path string }
	}
	ServiceAccountToken *struct {
		Path              string
		ExpirationSeconds int
	}
}

// kubelet is one node. Its disk stands for the root of the node's file system.
type kubelet struct {
	*kube
	image          image
	name, ip, disk string
}

// token returns a new one of a service account. The spec is the fields of a TokenRequest's.
func (k *kube) token(namespace, account, spec string) string {
	path := "/api/v1/namespaces/" + namespace + "/serviceaccounts/" + account + "/token"
	return object[struct{ Status struct{ Token string } }](k, http.MethodPost, path, `{"spec": {`+spec+`}}`).Status.Token
}

// bindPod makes a pod on a node, as a DaemonSet's controller would. It returns the field of a TokenRequest that binds a token to it.
func (k *kube) bindPod(namespace, account, node string) (name, binding string) {
	name = object[struct{ Metadata struct{ Name string } }](k, http.MethodPost, "/api/v1/namespaces/"+namespace+"/pods", fmt.Sprintf(
		`{"metadata": {"generateName": "agent-"}, "spec": {"nodeName": %q, "serviceAccountName": %q, "containers": [{"name": "main", "image": "a"}]}}`, node, account)).Metadata.Name
	return name, fmt.Sprintf(`"boundObjectRef": {"apiVersion": "v1", "kind": "Pod", "name": %q}`, name)
}

// project returns the files of a projected volume.
func (k *kubelet) project(namespace, account string, sources []projection) map[string][]byte {
	files := map[string][]byte{}
	for _, source := range sources {
		if token := source.ServiceAccountToken; token != nil {
			_, binding := k.bindPod(namespace, account, k.name)
			files[token.Path] = []byte(k.token(namespace, account, fmt.Sprintf(`%s, "expirationSeconds": %d`, binding, token.ExpirationSeconds)))
			continue
		}
		secret := object[struct{ Data map[string][]byte }](k.kube, http.MethodGet, "/api/v1/namespaces/"+namespace+"/secrets/"+source.Secret.Name, "")
		for _, item := range source.Secret.Items {
			files[item.Path] = secret.Data[item.Key]
		}
	}
	return files
}

// folderOf returns a folder with the files of a volume.
func (k *kubelet) folderOf(namespace, account string, v volume) string {
	switch objects := "/api/v1/namespaces/" + namespace; {
	case v.Projected != nil:
		return folderWith(k.t, k.project(namespace, account, v.Projected.Sources))
	case v.ConfigMap != nil:
		return folderWith(k.t, object[struct{ Data map[string]string }](k.kube, http.MethodGet, objects+"/configmaps/"+v.ConfigMap.Name, "").Data)
	}
	dir := filepath.Join(k.disk, v.HostPath.Path)
	require.NoError(k.t, os.MkdirAll(dir, 0o755))
	return dir
}

func folderWith[Text string | []byte](t *testing.T, files map[string]Text) string {
	dir := t.TempDir()
	for name, text := range files {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o400))
	}
	return dir
}

// enterRoot takes a root, pairs of a folder and its place under the root, "--", and a command.
const enterRoot = `set -e; root=$1; shift
mount --bind "$root" "$root"; mount -o remount,bind,ro "$root"
while [ "$1" != -- ]; do mount --rbind "$1" "$root$2"; shift 2; done; shift
exec chroot "$root" "$@"`

// run starts a pod, and returns once its probe says that it is ready.
func (k *kubelet) run(namespace string, pod podSpec) (stop func()) {
	t, container, root := k.t, pod.Containers[0], k.t.TempDir()
	for _, layer := range k.image.layers {
		mustOutput(t, nil, "tar", "-C", root, "-xf", layer)
	}
	host, port, _ := strings.Cut(k.address, ":")
	args := []string{"KUBERNETES_SERVICE_HOST=" + host, "KUBERNETES_SERVICE_PORT=" + port, "TMPDIR=", "unshare", "--mount", "sh", "-c", enterRoot, "sh", root}
	mount := func(folder, place string) {
		require.NoError(t, os.MkdirAll(root+place, 0o755))
		args = append(args, folder, place)
	}
	mount("/proc", "/proc")
	mount(folderWith(t, map[string]string{"token": k.token(namespace, pod.ServiceAccountName, ""), "ca.crt": fileText(t, k.caFile)}), "/var/run/secrets/kubernetes.io/serviceaccount")
	for _, m := range container.VolumeMounts {
		mount(k.folderOf(namespace, pod.ServiceAccountName, pod.Volumes[slices.IndexFunc(pod.Volumes, func(v volume) bool { return v.Name == m.Name })]), m.MountPath)
	}
	args = append(append(args, "--"), k.image.entrypoint...)
	fields := map[string]string{"spec.nodeName": k.name, "status.hostIP": k.ip}
	for _, arg := range container.Args {
		for _, variable := range container.Env {
			arg = strings.ReplaceAll(arg, "$("+variable.Name+")", fields[variable.ValueFrom.FieldRef.FieldPath])
		}
		args = append(args, arg)
	}
	process, _ := startProcess(t, "env", args...)
	probe := container.ReadinessProbe.HTTPGet
	require.NoError(t, cluster.Await("the pod on "+k.name, func() error {
		_, err := cluster.Get("http://" + probe.Host + ":" + probe.Port.String() + probe.Path)
		return err
	}))
	return func() {
		require.NoError(t, process.Process.Signal(syscall.SIGTERM))
		require.NoError(t, process.Wait())
	}
}
