// Package printable makes text from another machine safe to show. Without it, a
// host or a stranger could put escape codes in a name or an error, and so clear
// an operator's terminal or forge a line in it.
package printable

import (
	"io"
	"strings"
	"unicode"
)

// Line replaces each character that does not print with a question mark: control
// characters, line breaks, and invisible ones such as those that reverse the text.
func Line(text string) string { return strings.Map(keepPrintable, text) }

// Lines is Line, but keeps line breaks and tabs.
func Lines(text string) string {
	return strings.Map(func(c rune) rune {
		if c == '\n' || c == '\t' {
			return c
		}
		return keepPrintable(c)
	}, text)
}

func keepPrintable(c rune) rune {
	if c == unicode.ReplacementChar || !unicode.IsPrint(c) { // the first stands for a byte that is not UTF-8
		return '?'
	}
	return c
}

// A Writer passes text on through Lines. A write must not end inside a character.
type Writer struct{ To io.Writer }

func (w Writer) Write(text []byte) (int, error) {
	if _, err := io.WriteString(w.To, Lines(string(text))); err != nil {
		return 0, err
	}
	return len(text), nil
}
