package datagram

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"testing"

	"pgregory.net/rapid"
)

var testSecret = bytes.Repeat([]byte{7}, secretSize)

func TestARecordIsAsDescribed(t *testing.T) {
	s := newSealer(testSecret, fromNode)
	s.to, s.next = 0x0102030405060708, 3<<epochBits|0x0a0b
	material := must(hkdf.Expand(sha256.New, testSecret, "node\x00\x00\x00\x00\x00\x00\x00\x03", 28))
	head, nonce := []byte{1, 2, 3, 4, 5, 6, 7, 8, 0, 0, 0, 0, 3, 0, 0x0a, 0x0b}, material[16:]
	for i, b := range head[idSize:] {
		nonce[4+i] ^= b
	}
	want := must(cipher.NewGCM(must(aes.NewCipher(material[:16])))).Seal(bytes.Clone(head), nonce, []byte("content"), head)
	if got := s.seal(nil, []byte("content")); !bytes.Equal(got, want) {
		t.Errorf("got %x, want %x", got, want)
	}
}

func TestARecordPassesOnceAndOnlyWithinTheWindow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, o := newSealer(testSecret, fromNode), newOpener(testSecret, fromNode)
		first := rapid.SampledFrom([]uint64{0, 1<<epochBits - 100}).Draw(t, "first")
		s.next, o.next = first, first
		var records [][]byte
		for i := range 200 {
			records = append(records, s.seal(nil, []byte{byte(i)}))
		}
		passed, newest := map[int]bool{}, 0
		for _, step := range rapid.SliceOfN(rapid.IntRange(-70, 70), 1, 100).Draw(t, "steps") {
			i := min(max(newest+step, 0), len(records)-1)
			damaged := bytes.Clone(records[i])
			damaged[rapid.IntRange(0, len(damaged)-1).Draw(t, "place")] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
			if _, ok := o.open(damaged); ok {
				t.Fatalf("a damaged record passed")
			}
			content, ok := o.open(bytes.Clone(records[i]))
			if want := !passed[i] && newest-i < replayWindow; ok != want || ok && content[0] != byte(i) {
				t.Fatalf("record %d after %d: %v, %v", i, newest, content, ok)
			}
			passed[i], newest = true, max(newest, i)
		}
	})
}

func TestEachDirectionAndSessionHasItsOwnKeys(t *testing.T) {
	s := newSealer(testSecret, fromNode)
	for _, o := range []opener{newOpener(testSecret, fromClient), newOpener(make([]byte, secretSize), fromNode)} {
		if _, ok := o.open(s.seal(nil, nil)); ok {
			t.Error("a record passed under another's key")
		}
	}
}

func TestForgedNumbersDeriveFewKeys(t *testing.T) {
	s, o := newSealer(testSecret, fromNode), newOpener(testSecret, fromNode)
	o.next = 1<<epochBits - 1
	var forged [][]byte
	for epoch := range uint64(5) {
		s.next = epoch << epochBits
		forged = append(forged, s.seal(nil, nil))
		forged[epoch][recordHeader] ^= 1
	}
	if allocations := testing.AllocsPerRun(10, func() {
		for _, record := range forged {
			o.open(record)
		}
	}); allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
}

func TestTooManyForgeriesEndTheSession(t *testing.T) {
	s, owner := newSealer(testSecret, fromNode), new(counter)
	e := end{opener: newOpener(testSecret, fromNode), owner: owner}
	e.opener.forgeries = mostForgeries - 1
	e.open(make([]byte, 100))
	if e.open(s.seal(nil, make([]byte, 100))) != nil || !errors.Is(owner.failure, errForgeries) {
		t.Errorf("the session goes on: %v", owner.failure)
	}
}
