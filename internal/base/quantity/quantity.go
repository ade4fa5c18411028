// Package quantity reads the rates and sizes that people type.
package quantity

import (
	"fmt"
	"strconv"
	"strings"
	"unicode"

	"umbra/internal/base/unit"
)

// largest is over any real link or disk, and far from overflow.
const largest = 1e17

var (
	rateUnits = map[string]float64{}
	sizeUnits = map[string]float64{}
)

func init() {
	decimal, binary := 1.0, 1.0
	for _, prefix := range []string{"", "k", "m", "g", "t"} {
		// "mb/s" is left out: it means bits to some people and bytes to others.
		for _, suffix := range []string{"bps", "bit", "bit/s"} {
			rateUnits[prefix+suffix] = decimal
		}
		sizeUnits[prefix+"b"] = decimal
		if prefix != "" {
			rateUnits[prefix], sizeUnits[prefix], sizeUnits[prefix+"ib"] = decimal, decimal, binary
		}
		decimal, binary = decimal*1000, binary*1024
	}
}

// Rate reads a rate in bits a second, such as "5Mbps" or "800 kbit/s".
func Rate(text string) (unit.Rate, error) {
	n, ok := parse(text, rateUnits)
	if !ok {
		return 0, fmt.Errorf("%.40q is not a rate such as 5Mbps or 800kbps", text)
	}
	return unit.Rate(n), nil
}

// Size reads a number of bytes, such as "20GB" or "1.5 TiB".
func Size(text string) (int64, error) {
	n, ok := parse(text, sizeUnits)
	if !ok {
		return 0, fmt.Errorf("%.40q is not a size such as 20GB or 500MB", text)
	}
	return n, nil
}

// parse insists on a unit, but for zero: a bare 5 is never meant as bits or bytes.
func parse(text string, units map[string]float64) (int64, bool) {
	text = strings.ToLower(strings.TrimSpace(text))
	name := strings.TrimLeft(text, "0123456789.")
	number, err := strconv.ParseFloat(text[:len(text)-len(name)], 64)
	scale, known := units[strings.TrimLeftFunc(name, unicode.IsSpace)]
	if err != nil || !known && (number != 0 || name != "") || number*scale > largest {
		return 0, false
	}
	return int64(number*scale + 0.5), true
}
