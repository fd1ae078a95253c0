// Package importer reads queries from query files, Grafana dashboards and Prometheus rule files.
package importer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

const (
	maxFileBytes = 32 << 20
	maxQueries   = 100_000
	maxExprBytes = 64 << 10
)

// Result is what some files hold.
type Result struct {
	// Queries has one entry for each expression, in the order read. Their names differ.
	Queries []plan.Query
	// Groups are the groups of rules, if Options.Evaluate is set.
	Groups []plan.RuleGroup
	// Notes say what was passed over, and why.
	Notes []string
	// Skipped has the files that were passed over though they are not empty, if Options.Evaluate is set.
	// An entry of a ConfigMap is named FILE#OBJECT, by the fields of a plan.RuleGroup.
	Skipped []string

	// panels has, by name, what Requests needs of each query of a dashboard.
	panels map[string]asking
}

// errUnrelated marks a file of no kind that holds queries. In a folder it is passed over.
var errUnrelated = errors.New(`not a query file (which starts with "queries:"), a Grafana dashboard or a Prometheus rule file`)

// exprKey matches the text of a file that may hold queries, even if it cannot be parsed.
var exprKey = regexp.MustCompile(`\bexpr["']?\s*:|PrometheusTimeSeriesQuery`)

// groupsStart matches the start of a rule file, which may be broken before its first expr. Its keys may be quoted, and in any order.
var groupsStart = regexp.MustCompile(`(?ms)^[\s{]*["']?groups\b.*\brules\b.*\b(alert|record|expr)\b|^["']?groups["']?:\s+(#[^\n]*\s+)*-\s+["']?(name|interval)\b|\brules["']?:\s+(#[^\n]*\s+)*-\s+["']?(alert|record)\b`)

// contentLine matches a line that is more than a comment or a mark between documents.
var contentLine = regexp.MustCompile(`(?m)^[^#\n]*\w`)

// Options are what files may leave unsaid.
type Options struct {
	// ScrapeInterval is that of a data source which no provisioning file gives one for. The default is Grafana's, 15s.
	ScrapeInterval time.Duration
	// Evaluate keeps the groups of rules, and refuses any that Prometheus would.
	Evaluate bool
	// KeepLabels are labels on which a proxy may add a matcher to every selector of a request.
	KeepLabels []string
}

type reader struct {
	Result
	options Options
	// targets are expanded last, because the file that describes their data source may come after them.
	targets []target
	sources []dataSource
	// unpacked counts the bytes of files that were encoded within others.
	unpacked int
	// seen has the real paths of the files and folders that are read.
	seen  map[string]bool
	names map[string]int
	// file is the one being read, and files counts those that were understood.
	file  string
	files int
	// object names the Kubernetes object that is being read, if any.
	object string
	// rulesRead has the rules of that file which were read.
	rulesRead map[*yaml.Node]bool
	// evaluated has the indexes of the queries that are rules for the engines to evaluate.
	evaluated map[int]bool
}

func newReader() *reader {
	return &reader{seen: map[string]bool{}, names: map[string]int{}, evaluated: map[int]bool{}}
}

// Parse reads the contents of one file. The name is for origins and messages.
func Parse(name string, data []byte) (Result, error) {
	r := newReader()
	if err := r.readContents(name, bytes.NewReader(data)); err != nil {
		return Result{}, fmt.Errorf("%s: %w", name, err)
	}
	return r.finish(), nil
}

// Read reads files and folders with the default options.
func Read(paths ...string) (Result, error) { return Options{}.Read(paths...) }

// Read reads files, and folders at any depth. A file that is reached twice is read once.
func (o Options) Read(paths ...string) (Result, error) {
	if err := checkKeptLabels(o.KeepLabels); err != nil {
		return Result{}, err
	}
	r := newReader()
	r.options = o
	for _, path := range paths {
		if err := r.readPath(path, true); err != nil {
			return Result{}, err
		}
	}
	if len(paths) > 0 && r.files == 0 || len(r.sources) > 0 && len(r.Queries) == 0 {
		return Result{}, fmt.Errorf("%s: found no query file, Grafana dashboard or Prometheus rule file (*.yaml, *.yml, *.json or *.rules)", strings.Join(paths, ", "))
	}
	return r.finish(), nil
}

// readPath follows links, as a mounted Kubernetes ConfigMap needs. named is set for a path that the user gave.
func (r *reader) readPath(path string, named bool) error {
	info, err := os.Stat(path)
	if !named && errors.Is(err, fs.ErrNotExist) {
		r.Notes = append(r.Notes, path+": skipped: a link to nothing")
		return nil
	} else if err != nil {
		return err
	}
	identity := path
	if target, err := filepath.EvalSymlinks(path); err == nil {
		identity, _ = filepath.Abs(target)
	}
	if r.seen[identity] {
		return nil
	}
	if info.IsDir() {
		r.seen[identity] = true
		return r.readFolder(path)
	}
	likely := info.Mode().IsRegular() && slices.Contains([]string{".yaml", ".yml", ".json", ".rules"}, strings.ToLower(filepath.Ext(path)))
	if !named && !likely {
		r.Notes = append(r.Notes, path+": skipped: not a YAML or JSON file")
		return nil
	}
	err = r.readFile(path)
	if !named && errors.Is(err, errUnrelated) {
		r.Notes = append(r.Notes, fmt.Sprintf("%s: skipped: %v", path, err))
		return nil
	} else if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	r.seen[identity] = true
	r.files++
	return nil
}

func (r *reader) readFolder(path string) error {
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if err == nil && !strings.HasPrefix(entry.Name(), ".") {
			err = r.readPath(filepath.Join(path, entry.Name()), false)
		}
	}
	return err
}

func (r *reader) readFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return r.readContents(path, file)
}

func (r *reader) readContents(name string, contents io.Reader) error {
	r.file = name
	r.rulesRead = map[*yaml.Node]bool{}
	text, err := readText(contents)
	if err == nil {
		err = r.readDocuments(text)
	}
	// A broken file that may hold queries must not be dropped from a plan with only a note.
	// UTF-16 with no byte order mark has a zero beside each letter.
	letters := strings.ReplaceAll(text, "\x00", "")
	mayHoldQueries := r.options.Evaluate || exprKey.MatchString(letters) || groupsStart.MatchString(letters)
	if errors.Is(err, errUnrelated) {
		r.noteSkipped(name, text)
	}
	if _, broken := errors.AsType[syntaxError](err); broken && !mayHoldQueries {
		return fmt.Errorf("%w: %w", errUnrelated, err)
	}
	if len(r.Queries) > maxQueries {
		return fmt.Errorf("there are more than %d queries", maxQueries)
	}
	return err
}

func (r *reader) noteSkipped(name, text string) {
	if r.options.Evaluate && contentLine.MatchString(text) {
		r.Skipped = append(r.Skipped, name)
	}
}

func (r *reader) readDocuments(text string) error {
	documents, err := parseDocuments(text)
	if err != nil {
		return err
	}
	notes := len(r.Notes)
	outcome := r.readEach(documents)
	if outcome != nil && !errors.Is(outcome, errUnrelated) {
		return outcome
	}
	stray, found := r.findUnreadRule(documents)
	switch {
	case found && r.options.Evaluate:
		return stray.errorf("a rule cannot be evaluated: %s", unreadRuleAdvice)
	case found && len(r.Notes) == notes:
		r.note(stray, "skipped a rule: %s", unreadRuleAdvice)
	}
	return outcome
}

// readEach fails with errUnrelated only if all of the documents are.
func (r *reader) readEach(documents []value) error {
	result := errUnrelated
	for _, document := range documents {
		if err := r.readDocument(document); err == nil {
			result = nil
		} else if !errors.Is(err, errUnrelated) {
			return err
		}
	}
	return result
}

func (r *reader) readDocument(d value) error {
	outer, groups := r.object, len(r.Groups)
	defer func() { r.object = outer }()
	r.object = path.Join(outer, d.get("namespace").text(), d.get("metadata", "namespace").text(), d.get("metadata", "name").text())
	err := r.readByKind(d)
	if err != nil || len(r.Groups) == groups {
		return err
	}
	return checkTopKeys(d)
}

func (r *reader) readByKind(d value) error {
	switch kind := d.get("kind").text(); {
	case d.has("queries"):
		return r.readQueryFile(d)
	case d.get("groups").isList():
		return r.readRules(d)
	case hasExpr(d.get("groups")) && r.options.Evaluate:
		return d.get("groups").errorf(`"groups" must be a list, each starting with "- name:"`)
	case hasExpr(d.get("groups")):
		r.note(d.get("groups"), `skipped the rules: "groups" must be a list, each starting with "- name:"`)
		return nil
	case d.get("panels").isList(), d.get("rows").isList(), d.has("elements") && d.has("layout"):
		r.readDashboard(d)
		return nil
	case d.get("spec", "panels").isMap():
		r.readPerses(d.get("metadata", "name").text(), d.get("spec"))
		return nil
	case d.get("spec", "config", "panels").isMap():
		r.readPerses(d.get("metadata", "name").text(), d.get("spec", "config"))
		return nil
	case d.get("spec", "plugin", "kind").text() == "PrometheusDatasource":
		r.sources = append(r.sources, persesSources(d.get("metadata", "name").text(), d.get("spec"))...)
		return nil
	case d.get("spec", "config", "plugin", "kind").text() == "PrometheusDatasource":
		r.sources = append(r.sources, persesSources(d.get("metadata", "name").text(), d.get("spec", "config"))...)
		return nil
	case d.get("datasources").isList():
		return r.readDataSources(d.get("datasources").items())
	case kind == "GrafanaDatasource":
		return r.readDataSources(d.get("spec", "datasource").list())
	case d.get("dashboard").isMap():
		return r.readDocument(d.get("dashboard"))
	case kind == "ConfigMap":
		return r.readEmbedded(d.get("data").entries(), d.get("binaryData").entries())
	case kind == "GrafanaDashboard":
		return r.readOperatorDashboard(d)
	case strings.HasSuffix(kind, "List"):
		return r.readEach(d.get("items").items())
	case d.get("spec").isMap():
		return r.readDocument(d.get("spec"))
	case d.isList():
		return r.readEach(d.items())
	}
	return errUnrelated
}

func (r *reader) add(q plan.Query, at value) {
	q.Origin = fmt.Sprintf("%s:%d", r.file, at.line())
	for base := q.Name; r.names[q.Name] > 0; q.Name = fmt.Sprintf("%s #%d", base, r.names[base]) {
		r.names[base]++
	}
	r.names[q.Name]++
	r.Queries = append(r.Queries, q)
}

func (r *reader) note(at value, format string, args ...any) {
	r.Notes = append(r.Notes, fmt.Sprintf("%s:%d: %s", r.file, at.line(), fmt.Sprintf(format, args...)))
}
