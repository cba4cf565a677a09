// Package jsonl moves keys and values out of and into a cluster as JSON Lines,
// in the forms of the JSON API. It carries what keeps request IDs from running again, but no versions.
//
// An import writes nothing until it has found every line of its input valid
// and, unless it may overwrite or merge, nothing in the cluster that contradicts it.
package jsonl

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"math/big"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/record"
)

const (
	// twin ends the name of a field that holds base64.
	twin    = "_bytes"
	lineEnd = "}\n"
)

// appendFields adds a key's or a named ID's line, but for lineEnd.
func appendFields(b []byte, r *record.Row) []byte {
	b = appendField(append(b, '{'), "partition", r.Partition)
	switch b = append(b, ','); {
	case r.Kind == record.NamedIDRow:
		b = append(appendField(b, "id", r.Name), `,"outcome_bytes":"`...)
		b = append(base64.StdEncoding.AppendEncode(b, r.Value.Bytes), '"')
	case r.Value.Kind == wire.Counter:
		b = append(appendField(b, "key", r.Name), `,"counter":"`...)
		b = append(strconv.AppendInt(b, r.Value.Counter, 10), '"')
	default:
		b = appendField(append(appendField(b, "key", r.Name), ','), "value", r.Value.Bytes)
	}
	if r.Value.Deadline != 0 {
		b = append(strconv.AppendInt(append(b, `,"expires_at_ms":"`...), int64(r.Value.Deadline), 10), '"')
	}
	return b
}

func appendField(b []byte, name string, content []byte) []byte {
	b = append(append(b, '"'), name...)
	if !utf8.Valid(content) {
		return append(base64.StdEncoding.AppendEncode(append(b, twin+`":"`...), content), '"')
	}
	b, _ = jsontext.AppendQuote(append(b, `":`...), content) // it fails only on what is not UTF-8
	return b
}

// row is a line's content. A field that the line lacks is nil, or Missing.
type row struct {
	partition, key []byte
	id, outcome    []byte
	value          wire.Value
	line           int64
	// renamed says that the line names another partition than the row's.
	renamed bool
}

func (r *row) isID() bool { return r.id != nil || r.outcome != nil }

func (r *row) asID() *record.Row {
	verdict := wire.Value{Kind: wire.Bytes, Bytes: r.outcome, Deadline: r.value.Deadline}
	return &record.Row{Kind: record.NamedIDRow, Partition: r.partition, Name: r.id, Value: verdict}
}

func (r *row) expiresAt() time.Time {
	if r.value.Deadline == 0 {
		return time.Time{}
	}
	return time.UnixMilli(int64(r.value.Deadline))
}

// hasExpired reports whether storing r over a value would only delete that. This machine's clock
// decides no more: where the key is missing the row is stored, and the cluster's clocks end it.
func hasExpired(r row) bool { return r.value.Deadline != 0 && r.expiresAt().Before(time.Now()) }

// operations is the most that the row adds to a commit: a guard, its value and its deadline.
func (r *row) operations() int {
	if r.value.Deadline == 0 {
		return 2
	}
	return 3
}

// parser reads lines. Unlike encoding/json, its decoder refuses a repeated
// name and text that is not Unicode, where a guess would change the data.
type parser struct {
	line    bytes.Buffer
	decoder jsontext.Decoder
}

func (p *parser) parse(line []byte) (r row, _ error) {
	p.line = *bytes.NewBuffer(line)
	d := &p.decoder
	d.Reset(&p.line)
	if token, err := d.ReadToken(); err != nil || token.Kind() != '{' {
		return r, errors.New(`it is not a JSON object such as {"partition":"p","key":"k","value":"v"}`)
	}
	for {
		token, err := d.ReadToken()
		if err != nil {
			return r, syntaxError(err)
		}
		if token.Kind() == '}' {
			break
		}
		name := token.String()
		value, err := d.ReadValue()
		if err != nil {
			return r, syntaxError(err)
		}
		if err := r.set(name, value); err != nil {
			return r, fmt.Errorf("the field %.64q %w", name, err)
		}
	}
	if len(bytes.TrimSpace(line[d.InputOffset():])) > 0 {
		return r, errors.New("something follows the object; each needs a line of its own")
	}
	return r, nil
}

func syntaxError(err error) error {
	if e, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return fmt.Errorf("it is not one whole JSON object: %w, at byte %d", e.Err, e.ByteOffset+1)
	}
	return err
}

var errTwice = errors.New("says again what another field has said")

func (r *row) set(name string, value jsontext.Value) (err error) {
	var target *[]byte
	switch name {
	case "partition", "partition" + twin:
		target = &r.partition
	case "key", "key" + twin:
		target = &r.key
	case "id", "id" + twin:
		target = &r.id
	case "outcome" + twin:
		target = &r.outcome
	case "value", "value" + twin, "counter":
		if r.value.Kind != wire.Missing {
			return errTwice
		}
		if name == "counter" {
			r.value.Kind = wire.Counter
			r.value.Counter, err = parseCounter(value)
			return err
		}
		r.value.Kind, target = wire.Bytes, &r.value.Bytes
	case "expires_at_ms":
		at, err := parseCounter(value)
		if r.value.Deadline = wire.Deadline(at); err == nil && (r.value.Deadline < wire.MinDeadline || r.value.Deadline > wire.MaxDeadline) {
			return errors.New("is not a time between the years 2001 and 9999, in milliseconds")
		}
		return err
	case "version": // as `scan --json` prints it; the cluster gives out new ones
		return nil
	default:
		return errors.New("is unknown; a line has partition, key, value or counter, and perhaps expires_at_ms")
	}
	if *target != nil {
		return errTwice
	}
	if value.Kind() != '"' {
		return fmt.Errorf("must be a string, not %.40q", value)
	}
	if *target, err = jsontext.AppendUnquote(make([]byte, 0, len(value)), value); err == nil && strings.HasSuffix(name, twin) {
		*target, err = parseBase64(*target)
	}
	return err
}

// parseBase64 takes either alphabet, with or without padding, as the JSON API does.
func parseBase64(text []byte) ([]byte, error) {
	encoding := base64.RawStdEncoding
	if bytes.ContainsAny(text, "-_") {
		encoding = base64.RawURLEncoding
	}
	decoded, err := encoding.AppendDecode([]byte{}, bytes.TrimRight(text, "="))
	if err != nil {
		return nil, fmt.Errorf("is not base64: %w", err)
	}
	return decoded, nil
}

// parseCounter takes a decimal string or a number. One written like 5.0 or 1e3
// has been through a float, so it is taken only where a float is exact.
func parseCounter(value jsontext.Value) (int64, error) {
	if n, err := strconv.ParseInt(strings.Trim(string(value), `"`), 10, 64); err == nil {
		return n, nil
	}
	if f, err := strconv.ParseFloat(string(value), 64); err == nil && f != 0 && f > -1<<53 && f < 1<<53 {
		if exact, ok := new(big.Rat).SetString(string(value)); ok && exact.IsInt() {
			return exact.Num().Int64(), nil
		}
	} else if err == nil && strings.Trim(string(value), "-0.") == "" {
		return 0, nil
	}
	return 0, fmt.Errorf("must be a whole number of 64 bits, not %.40q", value)
}

func (r *row) check() error {
	for _, field := range [...]struct {
		name        string
		size, limit int
	}{{"partition", len(r.partition), wire.MaxPartition}, {"key", len(r.key), wire.MaxKey}, {"value", len(r.value.Bytes), wire.MaxValue}} {
		if field.size > field.limit {
			return wire.TooLong(field.name, field.size, field.limit)
		}
	}
	switch {
	case len(r.partition) == 0:
		return errors.New(`the "partition" is missing or empty, and no --partition was given`)
	case r.isID() && (r.key != nil || r.value.Kind != wire.Missing):
		return errors.New(`a line has a "key" and its value, or an "id" and its outcome, but not both`)
	case r.isID():
		return record.CheckVerdict(r.partition, r.id, r.asID().Value)
	case len(r.key) == 0:
		return errors.New(`the "key" is missing or empty`)
	case r.value.Kind == wire.Missing:
		return errors.New(`it has no "value", "value_bytes" or "counter"`)
	}
	return nil
}
