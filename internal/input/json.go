package input

import (
	"encoding/json"
	"fmt"
	"strings"
)

// RefuseRepeatedFields fails if an object in some JSON has a field twice, in any case of its letters.
// Package json would keep only the last. It leaves other mistakes for that package to find.
//
// It scans the bytes itself, since json.Decoder's tokens take as long as all the rest of a large batch's decoding.
func RefuseRepeatedFields(text []byte) error {
	var open []map[string]bool // the names so far, in each enclosing object
	var lastString []byte      // with its quotes
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '"':
			start := i
			for i++; i < len(text) && text[i] != '"'; i++ {
				if text[i] == '\\' {
					i++ // the next byte cannot end the string
				}
			}
			lastString = text[start:min(i+1, len(text))]
		case c == '{' && len(open) == deepest:
			return fmt.Errorf("objects are nested over %d deep", deepest)
		case c == '{':
			open = append(open, map[string]bool{})
		case c == '}' && len(open) > 0:
			open = open[:len(open)-1]
		case c == ':' && len(open) > 0 && lastString != nil:
			name := unquote(lastString)
			names, folded := open[len(open)-1], strings.ToLower(strings.ToUpper(name))
			if names[folded] {
				return fmt.Errorf("the field %.40q is given twice in one object: give it once", name)
			}
			names[folded] = true
			lastString = nil
		}
	}
	return nil
}

// deepest bounds the memory for a text of nothing but opening braces.
const deepest = 100

func unquote(quoted []byte) string {
	text := string(quoted[1 : len(quoted)-1])
	if strings.Contains(text, `\`) {
		_ = json.Unmarshal(quoted, &text) // a bad escape leaves it as it is
	}
	return text
}
