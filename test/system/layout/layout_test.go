package layout

import (
	"bytes"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const module = "github.com/pellucid-freight/terrace/"

var (
	root  = os.DirFS("../../..")
	roles = []string{"role/agent", "role/aggregator", "role/engine", "role/controller", "role/store"}
)

// file is a Go file that holds no tests. Its path and its imports from this module lack "internal/".
type file struct {
	path    string
	text    []byte
	imports []string
}

func sources(t *testing.T) (files []file) {
	t.Helper()
	for _, top := range []string{"cmd", "internal", "test"} {
		require.NoError(t, fs.WalkDir(root, top, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
				return err
			}
			f := file{path: strings.TrimPrefix(name, "internal/")}
			f.text, err = fs.ReadFile(root, name)
			require.NoError(t, err)
			parsed, err := parser.ParseFile(token.NewFileSet(), name, f.text, parser.ImportsOnly)
			require.NoError(t, err)
			for _, spec := range parsed.Imports {
				imported, _ := strconv.Unquote(spec.Path.Value)
				f.imports = append(f.imports, strings.Replace(imported, module+"internal/", module, 1))
			}
			files = append(files, f)
			return nil
		}))
	}
	require.NotEmpty(t, files)
	return files
}

// within reports whether a path is one of the folders, or below one.
func within(name string, folders ...string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool { return name == folder || strings.HasPrefix(name, folder+"/") })
}

// reach returns every package that some packages import, directly or through others of this module.
func reach(files []file, packages ...string) (imports []string) {
	for i := 0; i < len(packages); i++ {
		for _, f := range files {
			if path.Dir(f.path) != packages[i] {
				continue
			}
			imports = append(imports, f.imports...)
			for _, imported := range f.imports {
				if own, ok := strings.CutPrefix(imported, module); ok && !slices.Contains(packages, own) {
					packages = append(packages, own)
				}
			}
		}
	}
	slices.Sort(imports)
	return slices.Compact(imports)
}

// layers are cmd and the folders of internal, from the top down.
var layers = []string{"cmd", "launch", "fleet", "role", "serve", "planning", "execution", "protocol", "storage", "model", "platform"}

func layerOf(name string) int {
	return slices.IndexFunc(layers, func(layer string) bool { return within(name, layer) })
}

func TestNoLayerImportsOneAboveIt(t *testing.T) {
	for _, f := range sources(t) {
		if within(f.path, "test") {
			continue
		}
		assert.GreaterOrEqual(t, layerOf(f.path), 0, "%s is in no layer", f.path)
		for _, imported := range f.imports {
			own, ok := strings.CutPrefix(imported, module)
			// The load tool is the one command that is built from test code.
			loadTool := within(f.path, "cmd/terrace-fleet") && within(own, "test/fleet")
			if ok && !loadTool {
				assert.GreaterOrEqual(t, layerOf(own), layerOf(f.path), "%s imports %s, which is above it", f.path, own)
			}
		}
	}
}

// forbid fails if a package reaches any of the folders of this module, or any of the other modules.
func forbid(t *testing.T, from string, folders []string, modules ...string) {
	t.Helper()
	imports := reach(sources(t), from)
	require.NotEmpty(t, imports, from)
	for _, imported := range imports {
		own, ok := strings.CutPrefix(imported, module)
		assert.False(t, ok && within(own, folders...) || within(imported, modules...), "%s depends on %s", from, imported)
	}
}

func TestRolesNeverImportEachOther(t *testing.T) {
	for i, role := range roles {
		forbid(t, role, slices.Concat(roles[:i], roles[i+1:]))
	}
}

func TestTheAgentNeedsNothingOfTheUpperTiers(t *testing.T) {
	forbid(t, "role/agent", []string{"serve", "planning", "protocol/catalog", "storage/columns", "execution/query"})
}

func TestTheBinaryHoldsNoTestCode(t *testing.T) {
	forbid(t, "cmd/terrace", []string{"test", "role/agent/memdisk", "storage/memstore", "platform/memnet"}, "testing", "github.com/stretchr/testify")
}

// What these packages decide must follow from their arguments alone. A topology file is read before planning begins.
func TestPurePackagesHaveNoClockDiskOrNetwork(t *testing.T) {
	clock := regexp.MustCompile(`\btime\.(Now|Since|Until|Sleep|After|AfterFunc|NewTimer|NewTicker|Tick)\b`)
	for _, f := range sources(t) {
		if within(f.path, "role/controller/rules", "execution/fragment", "model/pane", "model/plan", "planning/planner", "model/summary", "model/table", "storage/replica") && f.path != "planning/planner/topology.go" {
			assert.Empty(t, string(clock.Find(f.text)), f.path)
			for _, imported := range f.imports {
				assert.False(t, within(imported, "net", "os", "syscall"), "%s imports %s", f.path, imported)
			}
		}
	}
}

func TestFilesStayShort(t *testing.T) {
	for _, f := range sources(t) {
		assert.LessOrEqual(t, bytes.Count(f.text, []byte("\n")), 600, "split %s by job", f.path)
	}
}

// The glossary of docs/design.md gives each of these words one meaning, where the code once had several.
func TestShareAndCutKeepOneMeaning(t *testing.T) {
	share := regexp.MustCompile(`(?m)^type [sS]hares? .*`)
	cut := regexp.MustCompile(`(?m)^(type |func (\(.*?\) )?)Cut\b.*`)
	for _, f := range sources(t) {
		if !within(f.path, "planning/planner") {
			assert.Empty(t, string(share.Find(f.text)), "%s: a share is a fraction of a budget", f.path)
		}
		if !within(f.path, "storage/samplelog", "test") {
			assert.Empty(t, string(cut.Find(f.text)), "%s: a cut moves a log's samples into blocks", f.path)
		}
	}
}
