package report

import (
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"regexp"
	"strconv"
	"strings"
)

// A limit is one line of a scenario's expect, such as "lag_s.p99 <= 2.2".
// Each side is a number, true, false or a dotted key of the report.
type limit struct{ left, comparison, right string }

var limitSyntax = regexp.MustCompile(`^\s*([^\s<>=]+)\s*(<=|>=|==)\s*([^\s<>=]+)\s*$`)

// CheckLimit returns an error unless text is a limit on figures that a report can have.
func CheckLimit(text string) error {
	_, err := parseLimit(text)
	return err
}

func parseLimit(text string) (limit, error) {
	parts := limitSyntax.FindStringSubmatch(strings.ToLower(text))
	if parts == nil {
		return limit{}, fmt.Errorf("%q must be a key of the report, then <=, >= or ==, then a number", text)
	}
	l := limit{parts[1], parts[2], parts[3]}
	keys := []string{l.left}
	if _, ok := literal(l.right); !ok {
		keys = append(keys, l.right)
	}
	for _, key := range keys {
		if !isFigure(reflect.TypeFor[Report](), strings.Split(key, ".")) {
			return limit{}, fmt.Errorf("%q: the report has no figure %q", text, key)
		}
	}
	return l, nil
}

func literal(text string) (value float64, ok bool) {
	switch text {
	case "true":
		return 1, true
	case "false":
		return 0, true
	}
	value, err := strconv.ParseFloat(text, 64)
	return value, err == nil && !math.IsNaN(value)
}

// isFigure reports whether a path of JSON keys and list positions leads to a number or a boolean.
func isFigure(t reflect.Type, path []string) bool {
	if len(path) == 0 && t.Kind() != reflect.Pointer {
		return t.Kind() == reflect.Bool || t.ConvertibleTo(reflect.TypeFor[float64]())
	}
	switch t.Kind() {
	case reflect.Pointer:
		return isFigure(t.Elem(), path)
	case reflect.Map: // the keys of extra are known only after the run
		return true
	case reflect.Slice:
		_, err := strconv.ParseUint(path[0], 10, 31)
		return err == nil && isFigure(t.Elem(), path[1:])
	case reflect.Struct:
		for _, field := range reflect.VisibleFields(t) {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name == path[0] {
				return isFigure(field.Type, path[1:])
			}
		}
	}
	return false
}

// Expect compares the finished report with a scenario's limits, and lists in
// Missed those that it does not meet. A figure that the run did not produce is a miss.
func (r *Report) Expect(limits []string) error {
	r.Missed = []string{}
	if len(limits) == 0 {
		return nil
	}
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	var figures any
	if err := json.Unmarshal([]byte(strings.ToLower(string(text))), &figures); err != nil {
		return err
	}
	for _, text := range limits {
		l, err := parseLimit(text)
		if err != nil {
			return err
		}
		if reason := l.miss(figures); reason != "" {
			r.Missed = append(r.Missed, text+": "+reason)
		}
	}
	return nil
}

// miss says why the limit is not met, or is empty if it is.
func (l limit) miss(figures any) string {
	var values [2]float64
	var found []string
	for i, side := range []string{l.left, l.right} {
		var ok bool
		if values[i], ok = literal(side); ok {
			continue
		}
		if values[i], ok = lookUp(figures, side); !ok {
			return "this run has no " + side
		}
		found = append(found, fmt.Sprintf("%s is %g", side, values[i]))
	}
	if a, b := values[0], values[1]; a == b || l.comparison == "<=" && a < b || l.comparison == ">=" && a > b {
		return ""
	}
	return strings.Join(found, " and ")
}

func lookUp(node any, key string) (value float64, ok bool) {
	for step := range strings.SplitSeq(key, ".") {
		switch parent := node.(type) {
		case map[string]any:
			node = parent[step]
		case []any:
			i, err := strconv.Atoi(step)
			if err != nil || i < 0 || i >= len(parent) {
				return 0, false
			}
			node = parent[i]
		default:
			return 0, false
		}
	}
	if _, isText := node.(string); isText {
		return 0, false
	}
	return literal(fmt.Sprint(node))
}
