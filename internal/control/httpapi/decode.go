package httpapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/input"
)

// maxJSONValues has room for a full batch of any ops, or of prefixes with ten members each.
const maxJSONValues = 16 * api.MaxBatch

// decodeBody is json.Unmarshal with a bound on memory. A decoded value takes up
// to 1 KiB while it is validated, and a body of 1 MiB can hold 500,000 of them.
func decodeBody(body []byte, into any) error {
	body = input.Text(body)
	outline := withoutRules(body)
	if countJSONValues(outline) > maxJSONValues {
		return fmt.Errorf("the body has too many values: a batch may have up to %d ops, and %d fields and list items in all", api.MaxBatch, maxJSONValues)
	}
	if _, toValidate := into.(*any); toValidate {
		body = outline
	} else if err := cmp.Or(input.RefuseRepeatedFields(body), refuseNullFields(body)); err != nil {
		return err
	}
	err := json.Unmarshal(body, into)
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && strings.HasPrefix(wrong.Value, "number ") {
		return fmt.Errorf("%s cannot be the %.40s: write a whole number with digits only, which fits in a %s", wrong.Field, wrong.Value, wrong.Type.Kind())
	}
	return err
}

// refuseNullFields keeps a null in one of a body's own fields from passing for its default, such as a token that never
// expires. Op.read does that for a batch's ops, which are refused one by one.
func refuseNullFields(body []byte) error {
	var fields map[string]json.RawMessage
	if !bytes.Contains(body, []byte("null")) || json.Unmarshal(body, &fields) != nil {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		if string(fields[name]) == "null" && name != "standby" {
			return fmt.Errorf("the field %.40q is null: give a value, or leave it out", name)
		}
	}
	return nil
}

// countJSONValues returns an upper bound on the elements of all arrays and objects.
func countJSONValues(body []byte) int {
	values := 0
	for _, c := range punctuation(body) {
		if c != ']' {
			values++
		}
	}
	return values
}

// withoutRules returns a body in which each list of rules is empty. api.Rules checks those itself, one list at a time, so they need not be counted.
func withoutRules(body []byte) []byte {
	const key = `"rules"`
	if !bytes.Contains(body, []byte(key)) {
		return body
	}
	var outline []byte
	copied, depth := 0, 0
	for i, c := range punctuation(body) {
		switch {
		case c == '[' && depth > 0:
			depth++
		case c == '[' && bytes.HasSuffix(bytes.TrimRight(body[:i], ": \t\r\n"), []byte(key)):
			outline = append(outline, body[copied:i+1]...)
			copied, depth = i+1, 1
		case c == ']' && depth > 0:
			copied = i
			depth--
		}
	}
	return append(outline, body[copied:]...)
}

// punctuation yields the commas, square brackets and opening braces that are not in strings, with their offsets.
func punctuation(body []byte) iter.Seq2[int, byte] {
	return func(yield func(int, byte) bool) {
		inString := false
		for i := 0; i < len(body); i++ {
			switch c := body[i]; {
			case c == '"':
				inString = !inString
			case inString && c == '\\':
				i++ // the next byte cannot end the string
			case !inString && (c == ',' || c == '[' || c == ']' || c == '{') && !yield(i, c):
				return
			}
		}
	}
}
