package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"
)

// The directions of a Rule.
const (
	In  = "in"  // to the VMs of the group
	Out = "out" // from them
)

// A Rule allows some packets. What it leaves out matches all.
type Rule struct {
	Direction string `json:"direction"`
	Protocol  string `json:"protocol,omitempty"` // tcp, udp, sctp, icmp, icmpv6, gre, esp or a number
	Ports     string `json:"ports,omitempty"`    // of the destination, like "443" or "80,8000-8080"
	CIDR      string `json:"cidr,omitempty"`     // of the other end
	Group     string `json:"group,omitempty"`    // of the other end, in place of a CIDR
}

// String returns the rule as the command line takes it: "in tcp 5432 from group web".
func (r Rule) String() string {
	words := []string{r.Direction, r.Protocol, r.Ports}
	if r.Protocol == "" {
		words[1] = "any"
	} else if unicode.IsDigit(rune(r.Protocol[0])) {
		words[1] = "protocol " + r.Protocol // or it would be read as a port
	}
	preposition := "from"
	if r.Direction == Out {
		preposition = "to"
	}
	if r.CIDR != "" {
		words = append(words, preposition, r.CIDR)
	}
	if r.Group != "" {
		words = append(words, preposition, "group", r.Group)
	}
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}

// Rules is a list of rules that never changes, and is an array in JSON. Like a List, it can be compared. The zero value is empty.
type Rules struct {
	Fields List // five for each rule, in Rule's order
}

const fieldsPerRule = 5

// MaxRulesJSON bounds the text of one group's rules. It has room for the most rules, with each field on a line of its own.
const MaxRulesJSON = 256 << 10

// RulesOf returns the list of some rules.
func RulesOf(rules ...Rule) Rules {
	fields := make([]string, 0, fieldsPerRule*len(rules))
	for _, r := range rules {
		fields = append(fields, r.Direction, r.Protocol, r.Ports, r.CIDR, r.Group)
	}
	return Rules{ListOf(fields...)}
}

// Items returns the rules, in a slice that is not nil.
func (rs Rules) Items() []Rule {
	rules := []Rule{}
	for f := rs.Fields.Items(); len(f) >= fieldsPerRule; f = f[fieldsPerRule:] {
		rules = append(rules, Rule{f[0], f[1], f[2], f[3], f[4]})
	}
	return rules
}

// MarshalJSON implements json.Marshaler.
func (rs Rules) MarshalJSON() ([]byte, error) { return json.Marshal(rs.Items()) }

// UnmarshalJSON implements json.Unmarshaler. It also takes a protocol or a port as a number, and ports as a list or as {"from", "to"}.
// It refuses a field that is misspelt, empty or null, as the rule would then allow more than was meant.
func (rs *Rules) UnmarshalJSON(data []byte) error {
	if len(data) > MaxRulesJSON {
		return fmt.Errorf("a group's rules take over %d KiB: it may have at most %d in each direction", MaxRulesJSON>>10, MaxRules)
	}
	var objects []map[string]any
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	if decoder.Decode(&objects) != nil || objects == nil {
		return errors.New(`the rules are not a list of objects: write them like [{"direction": "in", "protocol": "tcp", "ports": 443}]`)
	}
	if len(objects) > 2*MaxRules {
		return fmt.Errorf("a group cannot have %d rules: give at most %d in each direction", len(objects), MaxRules)
	}
	rules := make([]Rule, len(objects))
	for i, object := range objects {
		if err := rules[i].fill(object); err != nil {
			return fmt.Errorf("rules[%d]: %w", i, err)
		}
	}
	*rs = RulesOf(rules...)
	return nil
}

func (r *Rule) fill(object map[string]any) error {
	fields := map[string]*string{"direction": &r.Direction, "protocol": &r.Protocol, "ports": &r.Ports, "cidr": &r.CIDR, "group": &r.Group}
	for _, name := range slices.Sorted(maps.Keys(object)) {
		read, forms := scalarText, "one string"
		if name == "ports" {
			read, forms = portsText, `443, "8000-8080", [80, 443] or {"from": 8000, "to": 8080}`
		}
		switch text, ok := read(object[name]); {
		case fields[name] == nil:
			return fmt.Errorf("a rule has no field %.40q: use direction, protocol, ports, and cidr or group", name)
		case object[name] == nil && namesOtherEnd(object, name):
		case object[name] == nil:
			return fmt.Errorf("its field %s is null: give a value, or leave it out to match all", name)
		case name == "ports" && strings.TrimSpace(text) == "-1":
			return errors.New("-1 is not a port: give ports from 1 to 65535, or leave them out to match all")
		case !ok:
			return fmt.Errorf("its %s cannot be read: give %s", name, forms)
		case text == "" && name != "direction":
			return fmt.Errorf("its field %s is empty: give a value, or leave it out to match all", name)
		default:
			*fields[name] = text
		}
	}
	return nil
}

// namesOtherEnd reports whether a field is cidr or group, and the other of the two has a value. A null there widens nothing.
func namesOtherEnd(rule map[string]any, field string) bool {
	return field == "cidr" && rule["group"] != nil || field == "group" && rule["cidr"] != nil
}

func scalarText(v any) (text string, ok bool) {
	if number, ok := v.(json.Number); ok {
		return number.String(), true
	}
	text, ok = v.(string)
	return text, ok
}

func portsText(v any) (text string, ok bool) {
	items, isList := v.([]any)
	if !isList {
		return rangeText(v)
	}
	texts := make([]string, len(items))
	for i, item := range items {
		if texts[i], ok = rangeText(item); !ok {
			return "", false
		}
	}
	return strings.Join(texts, ","), true
}

func rangeText(v any) (text string, ok bool) {
	if object, _ := v.(map[string]any); len(object) == 2 {
		for _, ends := range [][2]string{{"from", "to"}, {"min", "max"}, {"first", "last"}, {"start", "end"}} {
			first, hasFirst := scalarText(object[ends[0]])
			last, hasLast := scalarText(object[ends[1]])
			if hasFirst && hasLast && first != "" {
				return first + "-" + last, true
			}
		}
	}
	return scalarText(v)
}
