package main

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"umbra/internal/app/capacity"
	"umbra/internal/base/quantity"
)

// homeUploads is the mix of home lines that the scenarios have too. It is an assumption, and not from a survey.
const homeUploads = "35%:0.5Mbps-2Mbps,25%:2Mbps-5Mbps,20%:5Mbps-10Mbps,20%:10Mbps-20Mbps"

func newPlanCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "plan VIEWERS",
		Short: "Say whether an audience has enough upload, and what would let the rest in",
		Long: "Says how many viewers the uploads of an audience can carry. If that is not all of them,\n" +
			"it says what stream rate, or how many servers, would let the rest in.",
		Example: "  umbra plan 200,000 --phones 70% --servers 60",
		Args:    cobra.ExactArgs(1),
	}
	phones := addParsedFlag(cmd, "phones", "55%", capacity.ParseShare, "the `SHARE` of viewers who relay nothing")
	uploads := addParsedFlag(cmd, "uploads", homeUploads, capacity.ParseTiers, "the others' uploads, as a `LIST` of shares and rates")
	open := addParsedFlag(cmd, "open-ports", "25%", capacity.ParseShare, "the `SHARE` of viewers whose router lets calls in")
	symmetric := addParsedFlag(cmd, "symmetric-nat", "10%", capacity.ParseShare, "the `SHARE` of viewers whom only those can feed")
	servers := cmd.Flags().Int("servers", 0, "the `NUMBER` of servers that run 'umbra relay'")
	serverUpload := addParsedFlag(cmd, "server-upload", "1Gbps", quantity.Rate, "each server's upload `RATE`")
	upload := addParsedFlag(cmd, "upload", "60Mbps", quantity.Rate, "the origin's upload `RATE`")
	stream := addParsedFlag(cmd, "stream", "2Mbps", quantity.Rate, "the stream's `RATE`, picture and sound together")
	asJSON := cmd.Flags().Bool("json", false, "print one JSON object")

	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		viewers, err := strconv.Atoi(strings.NewReplacer(",", "", " ", "", "_", "").Replace(args[0]))
		if err != nil {
			return fmt.Errorf("%.40q is not a number of viewers, such as 200000", args[0])
		}
		advice, err := capacity.Crowd{
			Viewers: viewers, Phones: *phones.value, Uploads: *uploads.value, Open: *open.value, Symmetric: *symmetric.value,
			Servers: *servers, ServerUpload: *serverUpload.value, OriginUpload: *upload.value,
		}.Advise(*stream.value)
		if err != nil {
			return err
		}
		if *asJSON {
			writeJSON(cmd.OutOrStdout(), advice)
			return nil
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), advice.Text)
		return err
	}
	return cmd
}
