package setting

import (
	"slices"
	"testing"
)

func TestCleanLeavesOnlyTheValue(t *testing.T) {
	for want, forms := range map[string][]string{
		"rack1": {
			"rack1", " rack1\t", "rack1\r", "\ufeffrack1", "rack1\u00a0", `"rack1"`, "'rack1'", "“rack1”", "rack1 # top row", "rack1 #top",
			"rack1# top", "rack1 #", `"rack1" # it's #1`, `"rack1 # top"`,
		},
		"":         {"", "# to do", `""`},
		"rack #2":  {"rack #2", "rack #2 # top row"},
		"row # B2": {"row # B2"},
		"#1":       {"#1"},
		"/a#b/c d": {"/a#b/c d"},
		"\xff":     {"\xff"},
	} {
		for _, form := range forms {
			if got := Clean(form); got != want {
				t.Errorf("%q gave %q, want %q", form, got, want)
			}
		}
	}
}

func TestAddressesAsPeopleListThem(t *testing.T) {
	want := []string{"a:1", "10.0.0.2:7401", "[::1]:3"}
	for _, list := range []string{
		"a:1,10.0.0.2:7401,[::1]:3", "a:1, 10.0.0.2:7401 , [::1]:3\r\n", "a:1 10.0.0.2:7401\n[::1]:3", "a:1; 10.0.0.2:7401;[::1]:3",
		`"a:1", "10.0.0.2:7401", "[::1]:3" # all three`,
	} {
		if got, err := Addresses(list); err != nil || !slices.Equal(got, want) {
			t.Errorf("%q gave %q and %v", list, got, err)
		}
	}
	for _, list := range []string{"", " ", "a:1,", "a:1,,b:2", "a:1,b", "a:", "a:0", "a:74011", "a:740l", "http://a:1", "a:1/", "[a:1,b:2]", "m1=a:1", "$A:1"} {
		if got, err := Addresses(list); err == nil {
			t.Errorf("%q was taken as %q", list, got)
		}
	}
}
