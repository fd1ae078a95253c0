package remotewrite

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/protofield"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// version gives the field numbers that differ between the two protocols.
type version struct {
	name                         string
	series, histogram, exemplars protowire.Number
}

var (
	v1 = &version{"prometheus.WriteRequest", 1, 4, 3}
	v2 = &version{"io.prometheus.write.v2.Request", 5, 3, 4}
)

const (
	labelsField, samplesField       = 1, 2
	v1MetadataField                 = 3
	v2SymbolsField, v2MetadataField = 4, 5
	maxHelpBytes, maxHistogramBytes = 64 << 10, 1 << 20
	// These are about what each takes in memory, beside its labels or buckets.
	seriesOverhead, sampleOverhead, histogramOverhead = 128, 24, 256
	// histogramCopies allows for what storing a histogram takes: the raw store keeps each series' buckets several times over.
	histogramCopies = 3
)

// metricTypes is indexed by the enumeration that both versions use.
var metricTypes = []model.MetricType{
	model.MetricTypeUnknown, model.MetricTypeCounter, model.MetricTypeGauge, model.MetricTypeHistogram,
	model.MetricTypeGaugeHistogram, model.MetricTypeSummary, model.MetricTypeInfo, model.MetricTypeStateset,
}

// noLimits are for what this program has encoded.
var noLimits = Limits{
	DecodedBytes: math.MaxInt32, Series: math.MaxInt32, Samples: math.MaxInt32, Labels: math.MaxInt32, LabelBytes: 1<<24 - 1, verbatim: true,
}

// Decode reverses Encode, keeping order and repeats, with no limits on size or age.
// Metadata comes back after the samples, as series that have only a name.
func Decode(body []byte) ([]series.Series, error) {
	b, err := decodeOwn(body)
	if err != nil {
		return nil, err
	}
	if len(b.problems) > 0 {
		return nil, errors.New(b.problems[0].String())
	}
	return b.series, nil
}

// decodeOwn reads a body that Encode made.
func decodeOwn(body []byte) (*batch, error) {
	size, err := snappy.DecodedLen(body)
	if err != nil {
		return nil, err
	}
	return noLimits.decodeBody(body, format{compression: snappyBlocks, decode: v1.decode}, size, func(int) bool { return true })
}

// decoder turns one message into a batch. Nothing in the batch points into the message.
type decoder struct {
	batch
	version *version
	limits  Limits
	symbols []string
	// owned holds copies of the symbols that metadata uses.
	owned map[uint64]string
	// described has the bytes of each family's longest metadata. Version 2.0 may share one text among them, and the store gets it for each.
	described map[string]int
	// slab backs the samples of all series.
	slab []series.Sample
	// fixed is the memory of the series and samples themselves.
	fixed int
	// hold asks for the request to take so much memory in all.
	hold      func(bytes int) bool
	pairs     []labels.Label
	builder   labels.ScratchBuilder
	relabeled *labels.Builder
	// seen is nil unless this decoder holds its lock.
	seen *seenLabels
}

func decode(message []byte, v *version, limits Limits, hold func(bytes int) bool) (*batch, error) {
	d := &decoder{version: v, limits: limits, hold: hold, described: map[string]int{}, builder: protofield.NewLabels()}
	locked := limits.seen.tryLock()
	if locked {
		d.seen = limits.seen
		defer d.seen.mu.Unlock()
	}
	err := d.measure(message)
	if err == nil {
		err = d.decodeAll(message)
	}
	if _, refused := errors.AsType[*failure](err); err != nil && !refused {
		err = v.malformed(err)
	}
	return &d.batch, err
}

func (v *version) malformed(cause error) error {
	return failf(http.StatusBadRequest, "the body is not a %s: %v", v.name, cause)
}

// measure checks the request's limits, and only then allocates.
func (d *decoder) measure(message []byte) error {
	var all, samples, symbols int
	request := protofield.Read(message)
	for request.Next() {
		switch n := request.Number; {
		case n == d.version.series && request.Is(protowire.BytesType):
			all++
			fields := protofield.Read(request.Bytes)
			for fields.Next() {
				if fields.Number == samplesField || fields.Number == d.version.histogram {
					samples++
				}
			}
			request.Check(fields.Err())
		case d.version == v1 && n == v1MetadataField:
			all++
		case d.version == v2 && n == v2SymbolsField:
			symbols++
		case n == v1.series || n == v1MetadataField || n == v2.series:
			// Skipping these as unknown fields would acknowledge samples that were never read.
			return errors.New("it belongs to the other version of Remote Write; set Content-Type to match")
		}
	}
	switch {
	case request.Err() != nil:
		return request.Err()
	case symbols > d.limits.Samples:
		return tooLarge("symbols", d.limits.Samples)
	}
	d.extent = extent{series: all, samples: samples}
	d.fixed = all*seriesOverhead + (samples+symbols)*sampleOverhead
	if err := d.checkGrowth(); err != nil {
		return err
	}
	d.series, d.origin = make([]series.Series, 0, all), make([]int, 0, all)
	d.slab, d.symbols = make([]series.Sample, 0, samples), make([]string, 0, symbols)
	return nil
}

// checkGrowth fails with errBusy if there is no room now for what the request has grown to.
func (d *decoder) checkGrowth() error {
	err := d.extent.check(&d.limits)
	if err == nil && !d.hold(d.fixed+d.extent.grown) {
		return errBusy
	}
	return err
}

func (d *decoder) decodeAll(message []byte) error {
	request := protofield.Read(message)
	for d.version == v2 && request.Next() {
		if request.Number == v2SymbolsField {
			d.symbols = append(d.symbols, request.Text())
		}
	}
	if err := request.Err(); err != nil {
		return err
	}
	if len(d.symbols) > 0 && d.symbols[0] != "" {
		return errors.New("its first symbol is not the empty string")
	}
	request = protofield.Read(message)
	for index := 0; request.Next(); {
		switch {
		case request.Number == d.version.series:
			request.Check(d.decodeSeries(request.Bytes, index))
			index++
		case d.version == v1 && request.Number == v1MetadataField:
			request.Check(d.decodeFamily(request.Bytes))
		}
		request.Check(d.checkGrowth())
	}
	return request.Err()
}

func (d *decoder) decodeSeries(message []byte, index int) error {
	var s series.Series
	var cause string
	var refs int
	var invalid []problem
	d.pairs = d.pairs[:0]
	first := len(d.slab)
	recalled, message := d.lookUpSent(message)
	fields := protofield.Read(message)
	for fields.Next() {
		switch n := fields.Number; {
		case n == labelsField && d.version == v2:
			if !d.addReferences(&fields, &refs) {
				cause = "it refers to a symbol that the request does not have"
			}
		case n == labelsField && fields.Is(protowire.BytesType):
			name, value, err := protofield.Label(fields.Bytes)
			fields.Check(err)
			if len(d.pairs) <= d.limits.Labels {
				d.pairs = append(d.pairs, labels.Label{Name: name, Value: value})
			}
		case n == samplesField && fields.Is(protowire.BytesType):
			t, v, err := protofield.Sample(fields.Bytes)
			fields.Check(err)
			d.slab = append(d.slab, series.Sample{T: t, F: v})
		case n == d.version.histogram && fields.Is(protowire.BytesType):
			// A bucket takes a byte or two in the message, and eight here.
			d.extent.grown += histogramOverhead
			if sample, err := d.decodeHistogram(fields.Bytes); err == nil {
				d.slab = append(d.slab, sample)
			} else if len(invalid) == 0 {
				invalid = []problem{{origin: index, times: []int64{sample.T}, cause: "invalid native histogram: " + err.Error()}}
			} else {
				invalid[0].times = append(invalid[0].times, sample.T)
			}
			fields.Check(d.checkGrowth())
		case n == d.version.exemplars:
			d.exemplars++
		case n == v2MetadataField && d.version == v2:
			var err error
			s.Metadata, err = d.decodeMetadata(fields.Bytes)
			if err != nil {
				cause = "invalid metadata: " + err.Error()
			}
		}
	}
	if err := fields.Err(); err != nil {
		return err
	}
	s.Samples = slices.Clip(d.slab[first:])
	if refs%2 != 0 {
		cause = "it has a label name without a value"
	}
	if cause == "" {
		s.Labels, cause = d.labelsOnce(recalled)
	}
	d.admitSeries(&s, index, cause, invalid)
	return nil
}

// admitSeries relabels a decoded series, and then keeps, drops or refuses it. index is its place in the request.
// cause, if set, says why all of it is refused, and invalid has the histograms of it that are.
func (d *decoder) admitSeries(s *series.Series, index int, cause string, invalid []problem) {
	var draft string
	if d.limits.export != nil {
		draft = s.Labels.Get(replica.Label)
	}
	if cause == "" && d.limits.export.hasReturned(draft) {
		return
	}
	if cause == "" && len(d.limits.relabeling) > 0 {
		cause = d.relabel(s)
		if cause == "" && s.Labels.IsEmpty() {
			return
		}
	}
	if d.limits.export != nil {
		s.Labels = d.limits.export.marked(s.Labels, draft)
	}
	if len(invalid) > 0 && len(d.pairs) == 0 {
		s.Labels.Range(func(l labels.Label) { d.pairs = append(d.pairs, l) })
	}
	for _, p := range invalid {
		p.series = describe(d.pairs)
		d.refuse(p)
	}
	switch {
	case cause != "":
		d.refuse(problem{origin: index, series: describe(d.pairs), times: series.Times(s.Samples), cause: cause})
	case len(s.Samples) > 0 || !s.Metadata.IsEmpty():
		d.countMetadata(*s)
		d.series = append(d.series, *s)
		d.origin = append(d.origin, index)
	}
}

func (d *decoder) countMetadata(s series.Series) {
	size := len(s.Metadata.Help) + len(s.Metadata.Unit)
	if size == 0 {
		return
	}
	if family := s.Family(); size > d.described[family] {
		d.extent.grown += size - d.described[family]
		d.described[family] = size
	}
}

// addReferences reads labels_refs, packed or not, and reports whether all of them name symbols.
func (d *decoder) addReferences(field *protofield.Reader, count *int) bool {
	valid := true
	add := func(ref uint64) {
		var symbol string
		if ref < uint64(len(d.symbols)) {
			symbol = d.symbols[ref]
		} else {
			valid = false
		}
		if *count%2 != 0 {
			d.pairs[len(d.pairs)-1].Value = symbol
		} else if len(d.pairs) <= d.limits.Labels {
			d.pairs = append(d.pairs, labels.Label{Name: symbol})
		}
		*count++
	}
	if field.Type == protowire.VarintType {
		add(field.Value)
	} else if field.Is(protowire.BytesType) {
		for packed := field.Bytes; len(packed) > 0; {
			ref, n := protowire.ConsumeVarint(packed)
			if n < 0 {
				field.Check(protofield.ErrMalformed)
				break
			}
			add(ref)
			packed = packed[n:]
		}
	}
	return valid
}

// labels builds the labels in d.pairs, or says what is wrong with them. As in Prometheus,
// they may come in any order, and one with an empty value is the same as none.
func (d *decoder) labels() (_ labels.Labels, cause string) {
	if len(d.pairs) > d.limits.Labels {
		return labels.EmptyLabels(), fmt.Sprintf("it has more than %d labels", d.limits.Labels)
	}
	size, sorted := 0, true
	for i, l := range d.pairs {
		size, sorted = size+len(l.Name)+len(l.Value), sorted && (i == 0 || precedes(d.pairs[i-1].Name, l.Name))
	}
	if size > d.limits.LabelBytes {
		return labels.EmptyLabels(), fmt.Sprintf("its labels are longer than %d bytes", d.limits.LabelBytes)
	}
	d.extent.grown += size
	if !sorted {
		slices.SortFunc(d.pairs, func(a, b labels.Label) int { return strings.Compare(a.Name, b.Name) })
	}
	d.builder.Reset()
	named := false
	for i, l := range d.pairs {
		isName := l.Name == model.MetricNameLabel
		switch {
		case l.Name == "":
			cause = "it has a label with an empty name"
		case !utf8.ValidString(l.Name) || !utf8.ValidString(l.Value):
			cause = "it has a label that is not valid UTF-8"
		case !sorted && i > 0 && l.Name == d.pairs[i-1].Name:
			cause = fmt.Sprintf("it has the duplicate label name %.100q", l.Name)
		case d.isReserved(l):
			cause = "names that start with " + series.ReservedPrefix + " are reserved"
		case l.Value != "":
			named = named || isName
			d.builder.Add(l.Name, l.Value)
		}
	}
	if cause == "" && !named {
		cause = "it has no metric name"
	}
	return d.builder.Labels(), cause
}

// isReserved reports whether the request may not have a label. Nodes send replicas' copies and beats, which users may not.
func (d *decoder) isReserved(l labels.Label) bool {
	name, forNodes := l.Name, replica.Label
	if l.Name == model.MetricNameLabel {
		name, forNodes = l.Value, replica.BeatName
	}
	fromNode := d.limits.forwarded || d.limits.verbatim
	return strings.HasPrefix(name, series.ReservedPrefix) && (!fromNode || name != forNodes) && !d.limits.export.mayHave(l)
}

// precedes is a < b. The first letters of two label names mostly settle it.
func precedes(a, b string) bool { return a != "" && b != "" && a[0] < b[0] || a < b }

// decodeHistogram reads either version, whose fields are the same. The time is set even with an error.
func (d *decoder) decodeHistogram(message []byte) (series.Sample, error) {
	var wire writev2.Histogram
	if len(message) > maxHistogramBytes {
		return series.Sample{}, fmt.Errorf("it is larger than %d bytes", maxHistogramBytes)
	}
	if err := wire.Unmarshal(message); err != nil {
		return series.Sample{T: wire.Timestamp}, err
	}
	s := series.Sample{T: wire.Timestamp, H: wire.ToFloatHistogram()}
	d.extent.grown += histogramCopies * s.H.Size()
	if wire.ResetHint < 0 || wire.ResetHint > writev2.Histogram_RESET_HINT_GAUGE {
		return s, fmt.Errorf("unknown reset hint %d", wire.ResetHint)
	}
	// Prometheus lowers a resolution that is finer than it can store.
	tooFine := histogram.IsExponentialSchemaReserved(wire.Schema) && wire.Schema > histogram.ExponentialSchemaMax
	if tooFine {
		wire.Schema = histogram.ExponentialSchemaMax
	}
	// Only the integer form has a count that must agree with the buckets.
	if !wire.IsFloatHistogram() {
		if err := wire.ToIntHistogram().Validate(); err != nil {
			return s, err
		}
	}
	if tooFine {
		if err := s.H.ReduceResolution(histogram.ExponentialSchemaMax); err != nil {
			return s, err
		}
	}
	if err := s.H.Validate(); err != nil || d.limits.verbatim {
		return s, err
	}
	if s.Stale() {
		// Nothing else in a staleness marker has a meaning, and with the gauge hint a TSDB can no longer cut its chunk.
		*s.H = histogram.FloatHistogram{Sum: s.H.Sum}
	}
	if d.limits.forwarded {
		return s, native.Normalize(s.H)
	}
	return s, native.Admit(s.H)
}

func (d *decoder) decodeMetadata(message []byte) (metadata.Metadata, error) {
	var m metadata.Metadata
	fields := protofield.Read(message)
	for fields.Next() {
		switch fields.Number {
		case 1:
			m.Type = metricType(fields.Value)
		case 3:
			m.Help = d.ownedSymbol(&fields)
		case 4:
			m.Unit = d.ownedSymbol(&fields)
		}
	}
	if m.Type == "" && !m.IsEmpty() {
		m.Type = model.MetricTypeUnknown
	}
	return m, fields.Err()
}

func (d *decoder) ownedSymbol(field *protofield.Reader) string {
	if field.Value >= uint64(max(len(d.symbols), 1)) {
		field.Check(errors.New("it refers to a symbol that the request does not have"))
		return ""
	}
	text, ok := d.owned[field.Value]
	if !ok && field.Value > 0 {
		if d.owned == nil {
			d.owned = map[uint64]string{}
		}
		text = ownText(d.symbols[field.Value])
		d.owned[field.Value] = text
	}
	return text
}

// ownText copies descriptive text. A flaw in it is no reason to refuse samples, so it is cut and mended.
func ownText(text string) string {
	return strings.ToValidUTF8(strings.Clone(text[:min(len(text), maxHelpBytes)]), "\uFFFD")
}

func metricType(value uint64) model.MetricType {
	if value >= uint64(len(metricTypes)) {
		return model.MetricTypeUnknown
	}
	return metricTypes[value]
}

// decodeFamily reads the metadata of version 1.0, which travels apart from series.
func (d *decoder) decodeFamily(message []byte) error {
	s := series.Series{Metadata: metadata.Metadata{Type: model.MetricTypeUnknown}}
	d.pairs = d.pairs[:0]
	fields := protofield.Read(message)
	for fields.Next() {
		switch fields.Number {
		case 1:
			s.Metadata.Type = metricType(fields.Value)
		case 2:
			d.pairs = append(d.pairs[:0], labels.Label{Name: model.MetricNameLabel, Value: fields.Text()})
		case 4:
			s.Metadata.Help = ownText(fields.Text())
		case 5:
			s.Metadata.Unit = ownText(fields.Text())
		}
	}
	var cause string
	s.Labels, cause = d.labels()
	if cause != "" {
		d.refuse(problem{origin: -1, series: describe(d.pairs), cause: "invalid metadata: " + cause})
	} else if !s.Metadata.IsEmpty() {
		d.series, d.origin = append(d.series, s), append(d.origin, -1)
	}
	return fields.Err()
}
