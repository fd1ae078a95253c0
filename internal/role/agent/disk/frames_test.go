package disk

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

var somePosition = objectlog.Position{RecordID: objectlog.RecordID{Seq: 7, Nonce: 8, Time: 9, Digest: 10}, Store: "s"}

func sampleLog(t testing.TB) ([]walRecord, []byte) {
	records := []walRecord{
		{Series: []byte("body"), Receipts: []header.Receipt{{Source: "host=a", Position: somePosition}}},
		{Series: []byte("more"), Receipts: []header.Receipt{{Source: "host=b", Previous: somePosition}}},
	}
	file := []byte(fileHeader)
	for _, r := range records {
		var err error
		file, err = appendFrame(file, r)
		require.NoError(t, err)
	}
	return records, file
}

func TestDamageNeverYieldsAWrongRecord(t *testing.T) {
	records, file := sampleLog(t)
	read, err := readFrames[walRecord](file)
	require.NoError(t, err)
	require.Equal(t, records, read)
	for bit := range 8 * len(file) {
		file[bit/8] ^= 1 << (bit % 8)
		read, err := readFrames[walRecord](file)
		require.ErrorIs(t, err, ErrDamaged)
		require.Subset(t, records[:1], read)
		file[bit/8] ^= 1 << (bit % 8)
	}
}

func TestOnlyTheHeaderOfVersion3IsRead(t *testing.T) {
	records, file := sampleLog(t)
	require.EqualValues(t, 3, file[len(magic)])
	for version, want := range map[byte][]walRecord{2: nil, 3: records, 4: nil} {
		file[len(magic)] = version
		read, _ := readFrames[walRecord](file)
		require.Equal(t, want, read, version)
	}
}

func FuzzReadFrames(f *testing.F) {
	_, file := sampleLog(f)
	f.Add(file)
	f.Add([]byte(fileHeader + "\x00\x00\x00\x00\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, file []byte) {
		records, _ := readFrames[walRecord](file)
		require.LessOrEqual(t, len(records)*(frameHeader+1), len(file))
	})
}
