package httpapi

import (
	"maps"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	dto "github.com/prometheus/client_model/go"

	"umbra/internal/archive"
	"umbra/internal/archive/keeper"
	"umbra/internal/ingest"
	"umbra/internal/play"
)

// everyFigure has the parts of every role, so that a key which is added later is checked too.
func everyFigure() Status {
	return Status{
		State: "live", LagS: 1.5, OriginTimeMS: 2500, UploadMbps: 8, Counters: Counters{Gaps: 3},
		Origin: &Origin{Audience: &Audience{}}, Encoder: ingest.Status{}, Player: play.Status{},
		Archive: archive.Status{Keeper: &keeper.Status{}, Origin: &archive.OriginStatus{}},
	}
}

func TestTypedMetricsFollowPrometheusConventions(t *testing.T) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(statusCollector(everyFigure))
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	type series struct {
		kind  dto.MetricType
		value float64
	}
	want, got := map[string]series{
		"umbra_lag_s": {dto.MetricType_UNTYPED, 1.5}, "umbra_lag_seconds": {dto.MetricType_GAUGE, 1.5},
		"umbra_origin_time_ms": {dto.MetricType_UNTYPED, 2500}, "umbra_origin_time_seconds": {dto.MetricType_GAUGE, 2.5},
		"umbra_upload_mbps": {dto.MetricType_UNTYPED, 8}, "umbra_upload_bytes_per_second": {dto.MetricType_GAUGE, 1e6},
		"umbra_counters_gaps": {dto.MetricType_UNTYPED, 3}, "umbra_counters_gaps_total": {dto.MetricType_COUNTER, 3},
		"umbra_archive_keeper_served_bytes_total": {dto.MetricType_COUNTER, 0}, "umbra_origin_watching": {dto.MetricType_GAUGE, 0},
	}, map[string]series{}
	for _, f := range families {
		if _, wanted := want[f.GetName()]; wanted {
			m := f.Metric[0]
			got[f.GetName()] = series{f.GetType(), m.GetUntyped().GetValue() + m.GetGauge().GetValue() + m.GetCounter().GetValue()}
		}
	}
	if !maps.Equal(got, want) {
		t.Errorf("the series are\n%v, want\n%v", got, want)
	}

	typed := slices.DeleteFunc(families, func(f *dto.MetricFamily) bool { return f.GetType() == dto.MetricType_UNTYPED })
	if problems, err := promlint.NewWithMetricFamilies(typed).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("promlint: %v, %v", problems, err)
	}
}
