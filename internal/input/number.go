package input

import (
	"errors"
	"flag"
	"strconv"
	"strings"
)

// Decimal wraps an integer flag, and reads it in base 10. Left to themselves, the flag packages take 0100 for 64.
// No flag of Perch's is negative.
type Decimal struct{ flag.Value }

// Set implements flag.Value.
func (d Decimal) Set(text string) error {
	n, err := strconv.ParseUint(strings.TrimSpace(text), 10, 64)
	if errors.Is(err, strconv.ErrSyntax) {
		return errors.New("write a whole number with digits only, such as 4000")
	}
	if err != nil || d.Value.Set(strconv.FormatUint(n, 10)) != nil {
		return errors.New("that number is too large")
	}
	return nil
}

// String implements flag.Value. Package flag also calls it on a zero Decimal.
func (d Decimal) String() string {
	if d.Value == nil {
		return "0"
	}
	return d.Value.String()
}
