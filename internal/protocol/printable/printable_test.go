package printable

import "testing"

func TestOnlyWhatPrintsIsKept(t *testing.T) {
	for _, c := range []struct{ text, line, lines string }{
		{"host-7: 3 µs → ok", "host-7: 3 µs → ok", "host-7: 3 µs → ok"},
		{"a\nb\tc\rd", "a?b?c?d", "a\nb\tc?d"},
		{"\x1b[2J\x07\x7f", "?[2J??", "?[2J??"},
		{"\u009b2J \x9b2J \u202e", "?2J ?2J ?", "?2J ?2J ?"},
	} {
		if line, lines := Line(c.text), Lines(c.text); line != c.line || lines != c.lines {
			t.Errorf("%q became %q and %q", c.text, line, lines)
		}
	}
}
