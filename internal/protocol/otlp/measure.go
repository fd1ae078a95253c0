package otlp

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pellucid-freight/terrace/internal/platform/protofield"
)

// kind is a type of message in OTLP's metrics.proto and common.proto.
type kind int

const (
	opaque kind = iota
	request
	resourceMetrics
	resource
	entity
	scopeMetrics
	scope
	metric
	numbers
	histograms
	exponentials
	summaries
	numberPoint
	histogramPoint
	exponentialPoint
	summaryPoint
	buckets
	exemplar
	attribute
	attributes
	value
	values
)

// nested gives, by field number, the messages that each kind holds.
var nested = [...][13]kind{
	request:          {1: resourceMetrics},
	resourceMetrics:  {1: resource, 2: scopeMetrics},
	resource:         {1: attribute, 3: entity},
	scopeMetrics:     {1: scope, 2: metric},
	scope:            {3: attribute},
	metric:           {5: numbers, 7: numbers, 9: histograms, 10: exponentials, 11: summaries, 12: attribute},
	numbers:          {1: numberPoint},
	histograms:       {1: histogramPoint},
	exponentials:     {1: exponentialPoint},
	summaries:        {1: summaryPoint},
	numberPoint:      {5: exemplar, 7: attribute},
	histogramPoint:   {8: exemplar, 9: attribute},
	exponentialPoint: {1: attribute, 8: buckets, 9: buckets, 11: exemplar},
	summaryPoint:     {7: attribute},
	exemplar:         {7: attribute},
	attribute:        {2: value},
	attributes:       {1: attribute},
	value:            {5: values, 6: attributes},
	values:           {1: value},
}

func (k kind) field(number protowire.Number) kind {
	const deprecatedScopeMetrics = 1000
	switch {
	case k == resourceMetrics && number == deprecatedScopeMetrics:
		return scopeMetrics
	case int(number) < len(nested[k]):
		return nested[k][number]
	}
	return opaque
}

const (
	// maxDepth bounds the decoder's stack, since a value may hold values.
	maxDepth = 100
	// These are about what each takes once it is decoded. It may take only a byte or two as sent.
	messageBytes, fieldBytes, numberBytes = 80, 16, 8
)

// measureProtobuf returns about how much memory decoding a message takes. The decoder itself has no limits.
func measureProtobuf(message []byte, k kind, depth int) (int, error) {
	switch {
	case depth > maxDepth:
		return 0, fmt.Errorf("it is nested more than %d deep", maxDepth)
	case k == opaque:
		return len(message), nil
	case k == buckets:
		return numberBytes * len(message), nil
	}
	size := messageBytes
	if k == attribute || k == value {
		size = 0
	}
	fields := protofield.Read(message)
	for fields.Next() {
		inner, err := measureProtobuf(fields.Bytes, k.field(fields.Number), depth+1)
		fields.Check(err)
		size += fieldBytes + inner
	}
	return size, fields.Err()
}

// measureJSON is measureProtobuf for JSON. The check of its syntax also bounds its depth.
func measureJSON(message []byte) (int, error) {
	if !json.Valid(message) {
		return 0, errors.New("not valid JSON")
	}
	return len(message) + messageBytes*bytes.Count(message, []byte("{")) + numberBytes*bytes.Count(message, []byte(",")), nil
}
