package httpapi

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// metricsHandler builds its registry at the first scrape: most peers never see one.
func metricsHandler(status func() Status) http.Handler {
	handler := sync.OnceValue(func() http.Handler {
		registry := prometheus.NewRegistry()
		registry.MustRegister(
			collectors.NewGoCollector(),
			collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
			statusCollector(status),
		)
		return promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true})
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handler().ServeHTTP(w, r) })
}

// statusCollector derives the metrics from /status, so the two cannot drift
// apart. A number is itself, a boolean 0 or 1, a list its length, and a state
// a label. Each has a type, and a name by Prometheus's conventions. Where that
// is not its path in /status, an untyped series has that name too.
type statusCollector func() Status

var activeWarning = prometheus.NewDesc("umbra_warnings_active", "One for each of the warnings in /status.", []string{"code", "severity"}, nil)

func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(out chan<- prometheus.Metric) {
	var fields map[string]any
	status := c()
	for _, w := range status.Warnings {
		out <- prometheus.MustNewConstMetric(activeWarning, prometheus.GaugeValue, 1, w.Code, string(w.Severity))
	}
	if status.Fleet != nil {
		for _, server := range status.Fleet.Servers {
			collectServer(out, server)
		}
	}
	body, err := json.Marshal(status)
	if err == nil {
		err = json.Unmarshal(body, &fields)
	}
	if err != nil {
		out <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	delete(fields, "can_control") // a fact about the request, not the peer
	delete(fields, "programme")   // its keys are the origin's to choose
	for key, value := range fields {
		collect(out, key, value)
	}
}

func collect(out chan<- prometheus.Metric, path string, value any) {
	var number float64
	var labels prometheus.Labels
	switch v := value.(type) {
	case map[string]any:
		for key, inner := range v {
			collect(out, path+"."+key, inner)
		}
		return
	case float64:
		number = v
	case bool:
		if v {
			number = 1
		}
	case []any:
		number = float64(len(v))
	case string:
		if !strings.HasSuffix(path, "state") {
			return
		}
		number, labels = 1, prometheus.Labels{"state": v}
	default:
		return
	}
	emit := func(name string, kind prometheus.ValueType, number float64, help string) {
		desc := prometheus.NewDesc("umbra_"+strings.ReplaceAll(name, ".", "_"), help, nil, labels)
		if metric, err := prometheus.NewConstMetric(desc, kind, number); err == nil {
			out <- metric
		}
	}
	name, kind, factor := conventional(path)
	if name != path {
		emit(path, prometheus.UntypedValue, number, path+" in /status.")
	}
	emit(name, kind, number*factor, "From "+path+" in /status.")
}

// counterPaths are the figures that only rise while the process runs. One that ends in a dot stands for all below it.
var counterPaths = []string{
	"counters.", "datagrams.", "origin.dropped_chunks", "origin.jumps", "origin.owed_s", "origin.lost_s", "origin.small_s", "encoder.chunks", "player.gaps",
	"archive.pushed_bytes", "archive.keeper.served_bytes", "archive.keeper.repaired_bytes", "archive.keeper.damaged",
}

// baseUnits gives, for the last word of a key, the base unit and the factor that converts to it.
var baseUnits = map[string]struct {
	name   string
	factor float64
}{
	"s":    {"seconds", 1},
	"ms":   {"seconds", 1e-3},
	"mbps": {"bytes_per_second", 1e6 / 8},
	"fps":  {"frames_per_second", 1},
}

func conventional(path string) (name string, kind prometheus.ValueType, factor float64) {
	name, factor = path, 1
	lastWord := strings.LastIndexAny(path, "._") + 1
	if unit, ok := baseUnits[path[lastWord:]]; ok {
		name, factor = path[:lastWord]+unit.name, unit.factor
	}
	for _, counter := range counterPaths {
		if path == counter || strings.HasSuffix(counter, ".") && strings.HasPrefix(path, counter) {
			return name + "_total", prometheus.CounterValue, factor
		}
	}
	return name, prometheus.GaugeValue, factor
}
