package transport

import (
	"errors"
	"testing"
)

func TestRecordsThatNoWriteAskedForAreBounded(t *testing.T) {
	var c recordConn
	c.gather(false)
	var err error
	for written := 0; err == nil && written < 2*maxUnasked; written += 27 {
		_, err = c.Write(make([]byte, 27))
	}
	if !errors.Is(err, errUnasked) {
		t.Fatalf("%d bytes have gathered, with the error %v", len(c.take().bytes), err)
	}
}
