package input

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
)

// RefuseRepeatedFields fails if an object in some JSON has a field twice, in any case of its letters.
// Package json would keep only the last. It leaves other mistakes for that package to find.
func RefuseRepeatedFields(text []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	var open []map[string]bool // the names so far in each enclosing object; nil for an array
	nameIsNext := false
	for {
		token, err := decoder.Token()
		if err != nil {
			return nil
		}
		if name, isText := token.(string); isText && nameIsNext {
			names, folded := open[len(open)-1], strings.ToLower(strings.ToUpper(name))
			if names[folded] {
				return fmt.Errorf("the field %.40q is given twice in one object: give it once", name)
			}
			names[folded] = true
			nameIsNext = false
			continue
		}
		switch token {
		case json.Delim('{'):
			open = append(open, map[string]bool{})
		case json.Delim('['):
			open = append(open, nil)
		case json.Delim('}'), json.Delim(']'):
			open = open[:len(open)-1]
		}
		nameIsNext = len(open) > 0 && open[len(open)-1] != nil
	}
}
