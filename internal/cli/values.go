package cli

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/prometheus/common/model"
)

// strictValues replaces those of kong's decoders that would misread a value in silence, or not say how to write it.
func strictValues() []kong.Option {
	options := []kong.Option{kong.PostBuild(checkPaths), kong.PostBuild(trimLists)}
	for _, kind := range []reflect.Kind{reflect.Int, reflect.Int32, reflect.Int64, reflect.Uint, reflect.Uint16, reflect.Uint32, reflect.Uint64, reflect.Float64} {
		options = append(options, kong.KindMapper(kind, kong.MapperFunc(decodeNumber)))
	}
	return append(options,
		kong.TypeMapper(reflect.TypeFor[time.Duration](), kong.MapperFunc(decodeDuration)),
		kong.TypeMapper(reflect.TypeFor[time.Time](), kong.MapperFunc(decodeTime)),
		kong.TypeMapper(reflect.TypeFor[*time.Time](), kong.MapperFunc(decodeTime)))
}

func decodeTime(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("time")
	if err != nil {
		return err
	}
	at, err := parseTime(token.String())
	if err != nil {
		return err
	}
	if target.Kind() == reflect.Pointer {
		target.Set(reflect.ValueOf(&at))
	} else {
		target.Set(reflect.ValueOf(at))
	}
	return nil
}

// writtenTime has the date, the minute, the seconds, and the hours and minutes of a zone other than UTC.
var writtenTime = regexp.MustCompile(`(?i)^(\d{4}-\d\d-\d\d)[T ](\d\d:\d\d)(:\d\d(?:[.,]\d+)?)? ?(?:Z|UTC|([+-]\d\d)(?::?(\d\d))?)$`)

// parseTime takes RFC 3339 with the liberties of people and their tools. It never guesses a zone.
func parseTime(text string) (time.Time, error) {
	var strict string
	if m := writtenTime.FindStringSubmatch(strings.TrimSpace(text)); m != nil {
		strict = m[1] + "T" + m[2] + cmp.Or(m[3], ":00") + cmp.Or(m[4], "+00") + ":" + cmp.Or(m[5], "00")
	}
	at, err := time.Parse(time.RFC3339, strict)
	if err != nil {
		return at, fmt.Errorf("%q is not a date and a time with its zone; write it like 2027-01-08T10:00:00Z or 2027-01-08T11:00:00+01:00", text)
	} else if at.Unix() <= 0 {
		return at, fmt.Errorf("%s is too early, like a time that was never set", text)
	}
	return at.UTC(), nil
}

func decodeDuration(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("duration")
	if err != nil {
		return err
	}
	d, err := parseDuration(token.String())
	target.SetInt(int64(d))
	return err
}

var spaceAfterUnit = regexp.MustCompile(`([a-z]) +`)

// parseDuration adds days and weeks to Go's units, and lets a space follow each.
func parseDuration(text string) (time.Duration, error) {
	joined := spaceAfterUnit.ReplaceAllString(strings.TrimSpace(text), "$1")
	if d, err := time.ParseDuration(joined); err == nil {
		return d, nil
	} else if d, err := model.ParseDuration(joined); err == nil {
		return time.Duration(d), nil
	}
	return 0, fmt.Errorf("%q is not a duration; write it like 90s, 1h30m or 30d, with the units ms, s, m, h, d and w", text)
}

var (
	groupedDigits = regexp.MustCompile(`^-?\d{1,3}(_\d{3})+$`)
	// thousands is what a list's comma leaves of 10,000, or 1.000 as much of the world writes a thousand.
	thousands = regexp.MustCompile(`^(0\d\d|[1-9]\d{0,2}\.000)$`)
)

// decodeNumber reads decimal numbers only, where kong would read 010 as eight and let NaN pass every limit.
func decodeNumber(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("number")
	if err != nil {
		return err
	}
	text := strings.TrimSpace(token.String())
	if groupedDigits.MatchString(text) {
		text = strings.ReplaceAll(text, "_", "")
	}
	bits := target.Type().Bits()
	switch {
	case target.CanInt():
		var n int64
		n, err = strconv.ParseInt(text, 10, bits)
		target.SetInt(n)
	case target.CanUint():
		var n uint64
		n, err = strconv.ParseUint(text, 10, bits)
		target.SetUint(n)
	default:
		n, err := strconv.ParseFloat(text, bits)
		if err != nil || math.IsNaN(n) || math.IsInf(n, 0) || thousands.MatchString(text) {
			return fmt.Errorf("%q is not a plain number; write it like 25000 or 0.5", text)
		}
		target.SetFloat(n)
	}
	if errors.Is(err, strconv.ErrRange) || err != nil && target.CanUint() && negativeNumber.MatchString(text) {
		return fmt.Errorf("%s is out of range", text)
	} else if err != nil {
		return fmt.Errorf("%q is not a whole number; write it in digits alone, like 1200", text)
	}
	return nil
}

var spacedComma = regexp.MustCompile(`\s*,\s*`)

// trimLists takes the spaces from beside a list's commas.
func trimLists(k *kong.Kong) error {
	for _, flag := range flagsUnder(k.Model.Node) {
		if !flag.IsSlice() || flag.Tag.Sep != ',' {
			continue
		}
		next := flag.Mapper
		flag.Mapper = kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
			if text, isText := ctx.Scan.Peek().Value.(string); isText {
				token := ctx.Scan.Pop()
				ctx.Scan.PushTyped(spacedComma.ReplaceAllString(strings.TrimSpace(text), ","), token.Type)
			}
			return next.Decode(ctx, target)
		})
	}
	return nil
}

// flagsUnder returns the flags of a command and of all those below it.
func flagsUnder(command *kong.Node) (flags []*kong.Flag) {
	flags = append(flags, command.Flags...)
	for _, child := range command.Children {
		flags = append(flags, flagsUnder(child)...)
	}
	return flags
}
