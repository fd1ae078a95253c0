package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func sampleLog(t testing.TB) ([]record, []byte) {
	records := []record{
		{Batch: 1, Opens: true, Series: []byte("body"), Markers: []rawclient.Marker{{Writer: "a", Position: 7, Changed: pane.Span{From: 1, To: 2}}}},
		{Batch: 1, Decides: true, Refusals: []rawclient.Refusal{{Series: 3, Times: []int64{1}, Cause: "no"}}},
	}
	file := []byte(header)
	for _, r := range records {
		var err error
		file, err = appendFrame(file, r)
		require.NoError(t, err)
	}
	return records, file
}

func TestDamageNeverYieldsAWrongRecord(t *testing.T) {
	records, file := sampleLog(t)
	read, err := readFrames[record](file)
	require.NoError(t, err)
	require.Equal(t, records, read)
	for bit := range 8 * len(file) {
		file[bit/8] ^= 1 << (bit % 8)
		read, err := readFrames[record](file)
		require.ErrorIs(t, err, errDamaged)
		require.Subset(t, records[:1], read)
		file[bit/8] ^= 1 << (bit % 8)
	}
}

func FuzzReadFrames(f *testing.F) {
	_, file := sampleLog(f)
	f.Add(file)
	f.Add([]byte(header + "\x00\x00\x00\x00\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, file []byte) {
		records, _ := readFrames[record](file)
		require.LessOrEqual(t, len(records)*(frameHeader+1), len(file))
	})
}

func TestFilesOfVersion1OpenAndLaterOnesDoNot(t *testing.T) {
	file, err := appendFrame([]byte("TRAG\x01"), record{Batch: 7})
	require.NoError(t, err)
	got, err := unseal[record](file)
	require.NoError(t, err)
	require.EqualValues(t, 7, got.Batch)
	file[len(magic)] = version + 1
	_, err = unseal[record](file)
	require.ErrorIs(t, err, errDamaged)
}
