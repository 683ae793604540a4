package lab

import (
	"strings"
	"testing"
)

func TestSelect(t *testing.T) {
	l := testLab(t, 12, plannedOnly)
	for names, want := range map[string]string{
		"host-7":                 "host-7",
		"host-9..host-11 host-2": "host-9..host-11, host-2",
		"host-3..host-3":         "host-3",
		"host-1 hosts":           "host-1..host-12",
		"controls reflectors":    "control-1, reflector-1",
		"all":                    "control-1, reflector-1, host-1..host-12",
		"host-13":                `this lab has no node "host-13"; it has control-1, reflector-1, host-1..host-12`,
		"host-1..5":              `this lab has no node "5"; it has control-1, reflector-1, host-1..host-12`,
		"host-5..host-1":         `"host-5..host-1" is not a range; write one like host-100..host-139`,
		"control-1..host-2":      `"control-1..host-2" is not a range; write one like host-100..host-139`,
	} {
		nodes, err := l.Select(strings.Fields(names)...)
		got := Describe(nodes)
		if err != nil {
			got = err.Error()
		}
		if got != want {
			t.Errorf("%s: got %s, want %s", names, got, want)
		}
	}
}
