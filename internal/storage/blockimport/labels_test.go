package blockimport

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"
)

func requireRefused(t *testing.T, options Options, dir, advice string) {
	t.Helper()
	_, err := Prepare(t.Context(), []string{dir}, options)
	require.ErrorContains(t, err, advice)
}

func TestASeriesOwnLabelNeverMergesTwoServers(t *testing.T) {
	dir := t.TempDir()
	makeBlock(t, dir, `{"labels": {"cluster": "eu"}}`, floats(`c{cluster="logs"}`, 1, 1, 3, 1), floats(`c{cluster="eu"}`, 1, 3))
	makeBlock(t, dir, `{"labels": {"cluster": "us"}}`, floats(`c{cluster="logs"}`, 2, 2), floats(`c{cluster="a",exported_cluster="b"}`, 2, 4))
	requireRefused(t, Options{}, dir, "--label-clash=external")
	requireRefused(t, Options{Clash: KeepOwn}, dir, "would both give")
	got, _, _ := importAll(t, Options{Clash: KeepExternal}, dir)
	require.Equal(t, linesOf(
		floats(`c{cluster="eu",exported_cluster="logs"}`, 1, 1, 3, 1),
		floats(`c{cluster="eu"}`, 1, 3),
		floats(`c{cluster="us",exported_cluster="logs"}`, 2, 2),
		floats(`c{cluster="us",exported_cluster="b",exported_exported_cluster="a"}`, 2, 4),
	), got)
}

func TestAFolderThatIsUploadedNeedsTheBucketsLabels(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "default-tenant")
	makeBlock(t, dir, "", floats(`m`, 1, 1))
	write(t, "{}", dir, "thanos.shipper.json")
	eu := Options{Labels: map[string]string{"cluster": "eu"}}
	requireRefused(t, eu, dir, "--label tenant_id=default-tenant")
	prepare(t, Options{Labels: map[string]string{"tenant_id": "default-tenant"}}, dir)
	prepare(t, Options{Labels: map[string]string{"tenant_id": ""}}, dir)
	prepare(t, Options{AsShown: true}, dir)

	write(t, "", dir, "queries.active")
	requireRefused(t, Options{}, dir, "sidecar")
	prepare(t, eu, dir)
}

func TestReceiversAreNotTakenForAnHAPair(t *testing.T) {
	dir := t.TempDir()
	makeBlock(t, dir, `{"labels": {"replica": "0"}, "source": "compactor"}`, floats(`m`, 1, 1))
	requireRefused(t, Options{}, dir, "--label replica=")
	makeBlock(t, dir, `{"labels": {"replica": "1"}, "source": "receive"}`, floats(`m`, 1, 1))
	requireRefused(t, Options{ReplicaLabels: []string{"replica"}}, dir, "--label replica=")
	got, _, _ := importAll(t, Options{Labels: map[string]string{"replica": ""}}, dir)
	require.Equal(t, linesOf(floats(`m`, 1, 1)), got)
}

func TestAMappedFileThatCannotBeReadIsAnError(t *testing.T) {
	dir := makeBlock(t, t.TempDir(), "", floats(`m`, 1, 1))
	in, err := open(Block{Dir: dir})
	require.NoError(t, err)
	defer in.close()
	require.NoError(t, os.Truncate(filepath.Join(dir, "index"), 0))
	_, err = in.scan(t.Context(), Options{}.span(), func(storage.SeriesRef, labels.Labels) {})
	require.ErrorContains(t, err, "could not be read")
}

func TestAnOwnLabelNeverMergesASeriesWithOneThatHasNoClash(t *testing.T) {
	dir := t.TempDir()
	makeBlock(t, dir, `{"labels": {"cluster": "eu"}}`, floats(`c{cluster="us"}`, 1, 1, 3, 1))
	makeBlock(t, dir, `{"labels": {"cluster": "us"}}`, floats(`c`, 2, 2))
	requireRefused(t, Options{Clash: KeepOwn}, dir, "would both give")
}
