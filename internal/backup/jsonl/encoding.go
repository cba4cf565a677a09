package jsonl

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

// asUTF8 drops a byte order mark, and converts the UTF-16 that one announces.
func asUTF8(in io.Reader) (io.Reader, error) {
	buffered := bufio.NewReader(in)
	start, err := buffered.Peek(len(utf8Mark))
	if err != nil && err != io.EOF {
		return nil, err
	}
	switch {
	case bytes.HasPrefix(start, []byte(utf8Mark)):
		_, _ = buffered.Discard(len(utf8Mark))
	case bytes.HasPrefix(start, []byte{0xff, 0xfe}):
		_, _ = buffered.Discard(2)
		return transform.NewReader(buffered, strictUTF16{order: binary.LittleEndian}), nil
	case bytes.HasPrefix(start, []byte{0xfe, 0xff}):
		_, _ = buffered.Discard(2)
		return transform.NewReader(buffered, strictUTF16{order: binary.BigEndian}), nil
	}
	return buffered, nil
}

const utf8Mark = "\uFEFF"

// strictUTF16 turns what is not UTF-16 into a byte that is not UTF-8, so that its line is refused.
// The usual decoders put U+FFFD there, which would change a value or merge two keys.
type strictUTF16 struct {
	transform.NopResetter
	order binary.ByteOrder
}

func (t strictUTF16) Transform(dst, src []byte, atEOF bool) (written, read int, _ error) {
	for read < len(src) {
		rest := src[read:]
		if len(rest) < 4 && !atEOF {
			return written, read, transform.ErrShortSrc
		}
		if len(dst)-written < utf8.UTFMax {
			return written, read, transform.ErrShortDst
		}
		r, size := t.decode(rest)
		if read += size; r < 0 {
			dst[written] = 0xff
			written++
		} else {
			written += utf8.EncodeRune(dst[written:], r)
		}
	}
	return written, read, nil
}

// decode returns the first character, or -1, and its size.
func (t strictUTF16) decode(text []byte) (rune, int) {
	if len(text) < 2 {
		return -1, len(text)
	}
	first := rune(t.order.Uint16(text))
	if !utf16.IsSurrogate(first) {
		return first, 2
	}
	if len(text) >= 4 {
		if r := utf16.DecodeRune(first, rune(t.order.Uint16(text[2:]))); r != utf8.RuneError {
			return r, 4
		}
	}
	return -1, 2
}
