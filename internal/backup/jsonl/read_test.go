package jsonl

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unicode/utf16"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/record"
)

func readAll(text, into string) (rows []row, _ error) {
	err := readRows(strings.NewReader(text), into, func(r row) error {
		r.line = 0
		rows = append(rows, r)
		return nil
	})
	return rows, err
}

func lineOf(r row) string {
	return string(appendFields(nil, &record.Row{Partition: r.partition, Name: r.key, Value: r.value})) + lineEnd
}

func TestSpellingsOfOneLine(t *testing.T) {
	const want = `{"partition":"p","key":"é?>","counter":"1000"}` + "\n"
	var wide bytes.Buffer
	for _, r := range "\uFEFF" + want {
		wide.Write([]byte{byte(r), byte(r >> 8)})
	}
	for _, text := range []string{
		want, "\uFEFF\r\n \r\n" + strings.TrimSpace(want) + "\r\n\r\n", wide.String(),
		` { "counter" : 1000, "key" : "\u00e9?>", "partition" : "p", "version": "7" }`,
		`{"partition_bytes":"cA==","key_bytes":"w6k/Pg==","counter":1e3}`,
		`{"partition":"p","key_bytes":"w6k_Pg","counter":1000.0}`,
	} {
		if rows, err := readAll(text, ""); err != nil || len(rows) != 1 || lineOf(rows[0]) != want {
			t.Errorf("%q gave %v, %v", text, rows, err)
		}
	}
}

func TestBadLineIsNamed(t *testing.T) {
	const good = `{"partition":"p","key":"k","value":"v"}`
	with := func(fields string) string { return `{"partition":"p","key":"k",` + fields + `}` }
	for _, c := range [][2]string{
		{good[:30], "not one whole JSON object"},
		{"[" + good + "]", "not a JSON object"},
		{good + good, "line of its own"},
		{with(`"value":"a","value":"b"`), "duplicate"},
		{with(`"value":"a","counter":1`), "says again"},
		{with(`"key_bytes":"aw==","value":""`), "says again"},
		{with(`"Value":"a"`), `"Value" is unknown`},
		{with(`"value":5`), "must be a string"},
		{with(`"value":null`), "must be a string"},
		{with(`"value":"` + "\xe9" + `"`), "invalid UTF-8"},
		{with(`"value":"\ud800"`), "surrogate"},
		{with(`"value_bytes":"*"`), "not base64"},
		{with(`"counter":1.5`), "whole number"},
		{with(`"counter":1e-999`), "whole number"},
		{with(`"counter":9.223372036854776e18`), "whole number"},
		{with(`"counter":"9223372036854775808"`), "whole number"},
		{with(`"version":"1"`), `no "value"`},
		{`{"partition":"p","key":"","value":""}`, `"key" is missing or empty`},
		{`{"key":"k","value":""}`, `"partition" is missing`},
		{with(`"value":"` + strings.Repeat("x", 4<<20+1) + `"`), "value has 4194305 bytes"},
		{strings.Repeat("x", maxLine+1), "over the limit"},
	} {
		_, err := readAll(good+"\n\n"+c[0]+"\n"+good, "")
		if e, ok := errors.AsType[*LineError](err); !ok || e.Line != 3 || !strings.Contains(e.Error(), c[1]) {
			t.Errorf("%.60s gave %v; want line 3 and %q", c[0], err, c[1])
		}
	}
	if _, err := readAll(good+"\n"+strings.Replace(good, `"p"`, `"q"`, 1), "into"); !strings.Contains(fmt.Sprint(err), "line 2: --partition would merge") {
		t.Errorf("two partitions into one gave %v", err)
	}
}

func streamOf(t *testing.T, keys int) string {
	var out strings.Builder
	w := &lineWriter{out: &out, bookended: true}
	for i := range keys {
		r := record.Row{Kind: record.KeyRow, Partition: []byte("p"), Name: fmt.Append(nil, i), Value: wire.Value{Kind: wire.Counter, Version: 1}}
		if err := w.flush(w.add(&r)); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.finish(); err != nil {
		t.Fatal(err)
	}
	return out.String()
}

func TestAnExportThatBreaksAnywhereIsRefused(t *testing.T) {
	for keys := 1; keys <= 4; keys++ {
		stream := streamOf(t, keys)
		for size := 1; size <= len(stream); size++ {
			rows, err := readAll(stream[:size], "")
			if whole := size >= len(stream)-len("\n"); (err == nil) != whole || whole && len(rows) != keys {
				t.Errorf("%q of %d keys gave %d rows and %v", stream[:size], keys, len(rows), err)
			}
		}
	}
}

func TestWholeExportsMayBeJoinedOrSorted(t *testing.T) {
	stream := streamOf(t, 3)
	lines := slices.Collect(strings.Lines(stream))
	slices.Reverse(lines)
	for _, text := range []string{stream + stream, strings.Join(lines, ""), strings.ReplaceAll(stream, "\n", "\r\n")} {
		if _, err := readAll(text, ""); err != nil {
			t.Errorf("%q gave %v", text, err)
		}
	}
	if _, err := readAll(lines[2]+stream, ""); !strings.Contains(fmt.Sprint(err), "line 1: the export that begins here has broken off") {
		t.Errorf("a broken export before a whole one gave %v", err)
	}
}

func TestUTF16IsTakenOnlyAsItIs(t *testing.T) {
	for _, order := range []binary.AppendByteOrder{binary.LittleEndian, binary.BigEndian} {
		read := func(key ...uint16) ([]row, error) {
			var text []byte
			for _, unit := range slices.Concat(utf16.Encode([]rune("\uFEFF"+`{"partition":"p","key":"`)), key, utf16.Encode([]rune(`","value":""}`))) {
				text = order.AppendUint16(text, unit)
			}
			return readAll(string(text), "")
		}
		const good = "\uFFFD\U0001F5E1é"
		if rows, err := read(utf16.Encode([]rune(good))...); err != nil || string(rows[0].key) != good {
			t.Errorf("%v: a good key gave %v, %v", order, rows, err)
		}
		for _, key := range [][]uint16{{0xd800}, {0xdc00, 'a'}, {0xd800, 0xd800, 0xdc00}} {
			if rows, err := read(key...); err == nil {
				t.Errorf("%v: the key %x became %q", order, key, rows[0].key)
			}
		}
	}
}

// FuzzLines checks that what is accepted survives an export and an import.
func FuzzLines(f *testing.F) {
	f.Add(`{"partition":"p","key_bytes":"/w==","counter":-1e2}` + "\n" + `{"partition":"p","key":"\u2028","value":""}`)
	f.Fuzz(func(t *testing.T, text string) {
		rows, _ := readAll(text, "")
		for _, r := range rows {
			if again, err := readAll(lineOf(r), ""); err != nil || !reflect.DeepEqual(again, []row{r}) {
				t.Fatalf("%v became %v, %v", r, again, err)
			}
		}
	})
}

// XXH3, seeded with the partition's hash, gives the first and the last of these keys one value.
func TestAChosenKeyOverrulesNoOther(t *testing.T) {
	rows := []row{
		{partition: []byte("realm-691"), key: []byte("bob/gold"), line: 1},
		{partition: []byte("realm-381"), key: []byte("zzz"), line: 2},
		{partition: []byte("realm-381"), key: []byte("mpuhSvGQ"), line: 3},
	}
	repeats := newRepeats()
	for _, r := range rows {
		repeats.note(r)
	}
	if i := slices.IndexFunc(rows, repeats.overruled); i >= 0 {
		t.Errorf("line %d would be left out", rows[i].line)
	}
}
