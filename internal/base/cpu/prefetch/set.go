package prefetch

import (
	"reflect"
	"slices"
	"unsafe"
)

// Set has objects that are used together, but found only by following each other's pointers. The zero value is empty.
type Set []Extent

// Extent is one object's memory. The zero value is none.
type Extent struct {
	start unsafe.Pointer
	size  uintptr
}

// Of returns that of *p.
func Of[T any](p *T) Extent { return Extent{unsafe.Pointer(p), unsafe.Sizeof(*p)} }

// With adds what root points to, and all that the fields with these names lead to from there. Nothing may change
// those fields meanwhile. They may be another package's: a name that no field has only leaves something out.
func (s Set) With(root any, fields ...string) Set { return s.with(reflect.ValueOf(root), fields) }

func (s Set) with(v reflect.Value, fields []string) Set {
	switch v.Kind() {
	case reflect.Interface:
		return s.with(v.Elem(), fields)
	case reflect.Pointer:
		if e := (Extent{v.UnsafePointer(), min(v.Type().Elem().Size(), longest)}); !v.IsNil() && !slices.Contains(s, e) {
			return append(s, e).with(v.Elem(), fields)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			if slices.Contains(fields, v.Type().Field(i).Name) {
				s = s.with(v.Field(i), fields)
			}
		}
	case reflect.Func:
		if v.CanAddr() && !v.IsNil() {
			return append(s, Extent{*(*unsafe.Pointer)(v.Addr().UnsafePointer()), 1})
		}
	}
	return s
}

// Read asks for all of them.
func (s Set) Read() {
	for _, e := range s {
		toRead(e.start, e.size)
	}
}
