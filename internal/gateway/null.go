package gateway

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// refuseNull returns an error that names a document's first null. Protobuf's JSON
// takes a null for a field that was left out, so a floor, a condition or a limit
// would vanish without a word. Bad syntax is left for the decoder to report.
func refuseNull(document []byte) error {
	if !bytes.Contains(document, []byte("null")) {
		return nil
	}
	for d := jsontext.NewDecoder(bytes.NewBuffer(document)); ; {
		token, err := d.ReadToken()
		if err != nil {
			return nil //nolint:nilerr // the document has ended, or is not JSON
		}
		if token.Kind() == 'n' && d.StackDepth() > 0 {
			return fmt.Errorf("JSON: the field %.200q is null, which is also how JavaScript writes NaN; give it a value, or leave it out",
				fieldPath(d.StackPointer()))
		}
	}
}

// fieldPath spells a place in a request as a program would, such as ops[0].floor.
func fieldPath(place jsontext.Pointer) string {
	var path strings.Builder
	for step := range place.Tokens() {
		if strings.Trim(step, "0123456789") == "" {
			path.WriteString("[" + step + "]")
		} else {
			path.WriteString("." + step)
		}
	}
	return strings.TrimPrefix(path.String(), ".")
}
