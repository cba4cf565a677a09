package cluster

import (
	"bytes"
	"encoding/json"
)

// PeekVersion returns that of a Delta in JSON, or zero. It reads nothing that follows the version.
func PeekVersion(delta []byte) (version MapVersion) {
	d := json.NewDecoder(bytes.NewReader(delta))
	for key, err := d.Token(); err == nil; key, err = d.Token() {
		switch key {
		case json.Delim('{'):
		case "version":
			_ = d.Decode(&version) // it stays zero
			return version
		default:
			_ = d.Decode(new(json.RawMessage)) // the next token fails too
		}
	}
	return 0
}
