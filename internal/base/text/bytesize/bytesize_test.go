package bytesize

import "testing"

func TestSizesAsPeopleWriteThem(t *testing.T) {
	for text, want := range map[string]Size{"0": 0, "17": 17, "512MiB": 512 * MiB, "4GB": 4e9, "1.5 gib": 1536 * MiB, "2k": 2000, " 2GiB\r": 2 * GiB, "0.125GiB": 128 * MiB} {
		var got Size
		if err := got.UnmarshalText([]byte(text)); err != nil || got != want {
			t.Errorf("%q gave %d and %v, want %d", text, got, err, want)
		}
	}
	for _, text := range []string{"", "MiB", "-1", "12 parsecs", "1..2", "8EiB", "99999999999999999999999",
		"1,5GiB", "1,500MiB", "1.500MiB", "1Gb", "100 Mb", "0.5", "1.5B"} {
		if got := new(Size); got.UnmarshalText([]byte(text)) == nil {
			t.Errorf("%q was taken as %d", text, *got)
		}
	}
}

// FuzzSize checks that a size which is passed on as a flag arrives unchanged.
func FuzzSize(f *testing.F) {
	for _, text := range []string{"0", "1000001", "3GiB", "4GB", "7.9EiB"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var size, again Size
		if size.UnmarshalText([]byte(text)) != nil {
			return
		}
		if err := again.UnmarshalText([]byte(size.String())); err != nil || size < 0 || again != size {
			t.Fatalf("%q is %d, which came back as %d (%v)", text, size, again, err)
		}
	})
}
