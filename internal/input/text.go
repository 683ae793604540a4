// Package input reads what people type or save, in the forms that shells and editors give it.
package input

import (
	"io"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Reader returns the text in r as UTF-8 without a byte order mark. A mark may announce UTF-8, as Notepad
// writes it, or UTF-16, as PowerShell's > does. Bytes with no mark pass unchanged.
func Reader(r io.Reader) io.Reader {
	return transform.NewReader(r, unicode.BOMOverride(transform.Nop))
}

// Text is Reader for bytes in memory.
func Text(saved []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), saved) // it replaces what it cannot decode, and never fails
	return text
}

// ReadFile returns a file's Text.
func ReadFile(path string) ([]byte, error) {
	saved, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Text(saved), nil
}

// Typed returns an argument or a variable without what a shell leaves on a value that it took from a
// file: the byte order mark before it, and the line ending after it.
func Typed(value string) string {
	return strings.TrimRight(strings.TrimPrefix(value, "\ufeff"), "\r\n")
}
