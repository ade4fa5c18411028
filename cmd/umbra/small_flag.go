package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"umbra/internal/app/origin"
	"umbra/internal/base/quantity"
	"umbra/internal/base/unit"
	"umbra/internal/stream/small"
)

// addSmallFlag registers --small, and returns what gives its rate beside a stream's. That is zero for "off".
func addSmallFlag(cmd *cobra.Command) func(stream unit.Rate) (unit.Rate, error) {
	flag := addParsedFlag(cmd, "small", fmt.Sprintf("%dkbps", small.DefaultRate/unit.Kbps), parseSmallRate,
		"the `RATE` of the small picture, for viewers who wait or have a slow line, or off")
	return func(stream unit.Rate) (unit.Rate, error) {
		if cmd.Flags().Changed("small") && *flag.value >= stream {
			return 0, fmt.Errorf("--small %s must be less than the stream's %v Mbps", flag.text, stream.InMbps())
		}
		return *flag.value, nil
	}
}

func parseSmallRate(text string) (unit.Rate, error) {
	if strings.EqualFold(strings.TrimSpace(text), origin.Off) {
		return 0, nil
	}
	rate, err := quantity.Rate(text)
	if err != nil || rate != 0 && rate < small.MinRate {
		return 0, fmt.Errorf("give a rate of at least %dkbps, or off", small.MinRate/unit.Kbps)
	}
	return rate, nil
}
