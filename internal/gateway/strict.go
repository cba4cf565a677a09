package gateway

import (
	"bytes"
	"fmt"
	"io"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// checkStrictly refuses what protobuf's JSON would let pass: bad syntax, such as the number 100e, and a null. It takes
// a null for a field that was left out, so a floor, a condition or a limit would vanish without a word.
func checkStrictly(document []byte) error {
	for d := jsontext.NewDecoder(bytes.NewBuffer(document)); ; {
		token, err := d.ReadToken()
		switch {
		case err == io.EOF:
			return nil
		case err != nil:
			return fmt.Errorf("JSON: %.300s", strings.TrimPrefix(err.Error(), "jsontext: "))
		case token.Kind() == 'n' && d.StackDepth() > 0:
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
