package launch

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFolderOnAVolumeThatIsNotMountedIsRefused(t *testing.T) {
	root := withoutLinks(t.TempDir())
	for _, dir := range []string{"a volume", "mounted", "image/files", "commented"} {
		require.NoError(t, os.MkdirAll(filepath.Join(root, dir), 0o700))
	}
	require.NoError(t, os.Symlink("a volume", filepath.Join(root, "link")))
	wanted, present := filepath.Join(root, "fstab"), filepath.Join(root, "mounts")
	mounted := "/dev/a / ext4\n/dev/b " + root + "/mounted ext4 rw 0 0\n"
	require.NoError(t, os.WriteFile(present, []byte(mounted), 0o600))
	others := "/dev/c " + root + `/a\040volume/ xfs nofail` + "\n/dev/d " + root + "/image xfs\n#/dev/e " + root + "/commented xfs\n/dev/f none swap\n"
	require.NoError(t, os.WriteFile(wanted, []byte(mounted+others), 0o600))

	for dir, isRefused := range map[string]bool{
		"a volume": true, "a volume/terrace/data": true, "link/data": true,
		"a volume2/data": false, "mounted/data": false, "image/data": false, "commented/data": false,
	} {
		err := checkMounted(filepath.Join(root, dir), wanted, present)
		require.Equal(t, isRefused, err != nil, "%s: %v", dir, err)
	}
}
