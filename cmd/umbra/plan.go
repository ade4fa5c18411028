package main

import (
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"umbra/internal/app/capacity"
	"umbra/internal/base/quantity"
)

// homeUploads is the mix of home lines that the scenarios have too. It is an assumption, and not from a survey.
const homeUploads = "35%:0.5Mbps-2Mbps,25%:2Mbps-5Mbps,20%:5Mbps-10Mbps,20%:10Mbps-20Mbps"

// symmetricPhones is the share of phones behind a symmetric NAT, which mobile carriers often use. It is an assumption too.
const symmetricPhones = 0.25

func newPlanCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "plan VIEWERS",
		Short: "Say how many of an audience get the full picture, the small one and none",
		Long: "Says how many of an audience get the full picture, the small one and none. If the uploads are\n" +
			"too few, it says what stream rate, or how many servers, would give the rest the full picture.",
		Example: "  umbra plan 200,000 --phones 70% --wifi 60% --servers 60",
		Args:    cobra.ExactArgs(1),
	}
	phones := addParsedFlag(cmd, "phones", "75%", capacity.ParseShare, "the `SHARE` of viewers on phones and tablets")
	wifi := addParsedFlag(cmd, "wifi", "0%", capacity.ParseShare, "the `SHARE` of phones that are on Wi-Fi, with the computers' uploads")
	willing := addParsedFlag(cmd, "wifi-relays", "62%", capacity.ParseShare, "the `SHARE` of those that relay, because their browser tells of the Wi-Fi or their user agrees")
	uploads := addParsedFlag(cmd, "uploads", homeUploads, capacity.ParseTiers, "the computers' uploads, as a `LIST` of shares and rates")
	browsers := addParsedFlag(cmd, "browsers", "80%", capacity.ParseShare, "the `SHARE` of computers that watch in a browser, without the program")
	open := addParsedFlag(cmd, "open-ports", "25%", capacity.ParseShare, "the `SHARE` of computers whose router lets calls in")
	symmetric := addParsedFlag(cmd, "symmetric-nat", "10%", capacity.ParseShare, "the `SHARE` of computers that only those and servers can feed")
	phoneNAT := addParsedFlag(cmd, "symmetric-phones", "", capacity.ParseShare, "the same `SHARE` of phones on mobile data (default 25%, or --symmetric-nat if that is given)")
	slow := addParsedFlag(cmd, "slow-lines", "20%", capacity.ParseShare, "the `SHARE` of phones on mobile data that can download only 0.6 to 1.5 Mbps")
	servers := cmd.Flags().Int("servers", 0, "the `NUMBER` of servers that run 'umbra relay'")
	serverUpload := addParsedFlag(cmd, "server-upload", "1Gbps", quantity.Rate, "each server's upload `RATE`")
	upload := addParsedFlag(cmd, "upload", "60Mbps", quantity.Rate, "the origin's upload `RATE`")
	stream := addParsedFlag(cmd, "stream", "2Mbps", quantity.Rate, "the stream's `RATE`, picture and sound together")
	keepers := addParsedFlag(cmd, "keepers", "", capacity.ParseKeepers, "also say how many replays a `LIST` of keepers can serve, such as 2:1Gbps,10:10Mbps")
	smallRate := addSmallFlag(cmd)
	asJSON := cmd.Flags().Bool("json", false, "print one JSON object")

	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		viewers, err := strconv.Atoi(strings.NewReplacer(",", "", " ", "", "_", "").Replace(args[0]))
		if err != nil {
			return fmt.Errorf("%.40q is not a number of viewers, such as 200000", args[0])
		}
		crowd := capacity.Crowd{
			Viewers: viewers, Phones: *phones.value, WiFi: *wifi.value, Willing: *willing.value, Uploads: *uploads.value, Open: *open.value, Symmetric: *symmetric.value,
			Browsers: *browsers.value, SlowLines: *slow.value, SymmetricPhones: symmetricPhones,
			Servers: *servers, ServerUpload: *serverUpload.value, OriginUpload: *upload.value,
		}
		if phoneNAT.value != nil {
			crowd.SymmetricPhones = *phoneNAT.value
		} else if cmd.Flags().Changed("symmetric-nat") {
			crowd.SymmetricPhones = crowd.Symmetric
		}
		crowd.Small, err = smallRate(*stream.value)
		if err != nil {
			return err
		}
		plan, err := crowd.Plan(*stream.value)
		if err != nil {
			return err
		}
		if keepers.value != nil {
			plan.Replay = new(capacity.PlanReplays(*keepers.value, *stream.value, crowd.Small))
		}
		if *asJSON {
			writeJSON(cmd.OutOrStdout(), plan)
			return nil
		}
		return printPlan(cmd.OutOrStdout(), plan)
	}
	return cmd
}

func printPlan(out io.Writer, p capacity.Plan) error {
	least, most := p.Bounds.Least, p.Bounds.Most
	cell := func(count int) string {
		return fmt.Sprintf("%*s  %3.0f%%", len(capacity.Digits(p.Viewers)), capacity.Digits(count), 100*float64(count)/float64(p.Viewers))
	}
	row := func(name string, from, to int) string {
		return fmt.Sprintf("%-13s  %s  to  %s\n", name, cell(from), cell(to))
	}
	_, err := fmt.Fprint(out, row("Full picture", least.Full, most.Full), row("Small picture", least.Small, most.Small),
		row("No picture", least.NoPicture, most.NoPicture), "\n", p.Text, "\n")
	if err == nil && p.Replay != nil {
		_, err = fmt.Fprint(out, "\n", p.Replay.Text, "\n")
	}
	return err
}
