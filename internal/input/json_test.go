package input

import "testing"

func TestRepeatedFields(t *testing.T) {
	for text, repeated := range map[string]bool{
		`{"a": 1, "a": 2}`:                   true,
		`{"a": 1, "A" : 2}`:                  true,
		`{"a": 1, "\u0061": 2}`:              true,
		`{"a": {"b": 1}, "a": 2}`:            true,
		`[{"a": 1}, {"a": 1, "b": {"a":1}}]`: false,
		`{"a": "a", "b": "\"a\": }{"}`:       false,
		`{"a": ["a", "a"]}`:                  false,
		`}:{::"`:                             false,
		`{"a\`:                               false,
	} {
		if err := RefuseRepeatedFields([]byte(text)); (err != nil) != repeated {
			t.Errorf("%s got %v", text, err)
		}
	}
}
