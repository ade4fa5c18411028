package httpapi

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"umbra/internal/app/fleet"
)

// collectServer gives the series of one server. One that is not up has no figures, since its last ones no longer hold.
func collectServer(out chan<- prometheus.Metric, s fleet.Server) {
	gauge := func(name, help string, value float64, more ...string) {
		labels := prometheus.Labels{"key": s.Key, "name": s.Label(), "own": strconv.FormatBool(s.Own)}
		for i := 0; i < len(more); i += 2 {
			labels[more[i]] = more[i+1]
		}
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("umbra_server_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	oneIf := map[bool]float64{true: 1}
	gauge("info", "One for each listed server.", 1, "version", s.Version, "state", string(s.State))
	if s.State != fleet.Awaited {
		gauge("up", "Whether the server checks in.", oneIf[s.State == fleet.Up])
	}
	if s.State != fleet.Up {
		return
	}
	for picture, load := range map[string]fleet.Load{"full": s.Full, "small": s.Small} {
		gauge("children", "The computers that it feeds.", float64(load.Children), "picture", picture)
		gauge("room", "How many more it could feed.", float64(load.Room), "picture", picture)
	}
	perMbps := baseUnits["mbps"].factor
	gauge("sent_bytes_per_second", "What it sent in the last second.", float64(s.SentMbps)*perMbps)
	gauge("upload_bytes_per_second", "What it can send.", float64(s.UploadMbps)*perMbps)
	gauge("busy_cores", "The processor time that it used in the last second.", float64(s.BusyCores))
	gauge("cores", "The cores that it may use.", float64(s.Cores))
	gauge("fed", "Whether it gets all that the origin sends.", oneIf[s.Fed])
	const portHelp = "Whether a test call has reached the port."
	gauge("port_open", portHelp, oneIf[s.OpenUDP], "protocol", "udp")
	if s.TCP != fleet.Untested {
		gauge("port_open", portHelp, oneIf[s.TCP == fleet.Open], "protocol", "tcp")
	}
}
