//go:build linux

// Relaybench measures what it costs one relay to feed many programs or browsers, and checks that each of them gets every chunk.
// The relay is the real program, on cores of its own. The origin and the children are the product's own nodes, and the children are all in this process.
//
//	go run ./tools/relaybench -by rtp -cores 5 -children 4000 -upload 12Gbps    # stand-ins for browsers
//	go run ./tools/relaybench -by rtp -cores 6 -children 15000 -small
//	go run ./tools/relaybench -by rtp -cores 7 -children 3000 -storm 1500       # handshakes beside them
//	go run ./tools/relaybench -by rtp -cores 1 -children 3000 -too-many
//	go run ./tools/relaybench -by rtp -chromium                                 # with a real browser too
//	go run ./tools/relaybench -by rtp -floor -children 1000                     # only sealing and sending, which is the limit
//	go run ./tools/relaybench -mediamtx /path/to/mediamtx -cores 5 -children 1000
//
// On several machines, start the relay on one, and children with the link that it prints on the others:
//
//	relaybench -umbra bin/umbra -host 192.0.2.1 -children 0 -time 12m
//	relaybench -link LINK -children 200 -churn 0.1 -time 10m
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"umbra/internal/net/invite"
	"umbra/lab/procs"
)

var (
	umbra      = flag.String("umbra", "bin/umbra", "the program to measure")
	children   = flag.Int("children", 400, "how many children to run")
	cores      = flag.Int("cores", 1, "how many cores the relay has to itself; with 0 it shares them all")
	small      = flag.Bool("small", false, "the children are browsers that watch the small picture")
	joins      = flag.Int("joins", 200, "how many children start each second")
	storm      = flag.Int("storm", 0, "how many more browsers each second connect, open a lane and leave")
	sockets    = flag.Bool("sockets", false, "give each stand-in a socket of its own, so that the relay pays for cutting trains up and for waking each reader")
	length     = flag.Duration("time", 20*time.Second, "how long to measure, once all of them play")
	churn      = flag.Float64("churn", 0, "the share of the children that vanishes, and is replaced, each minute")
	host       = flag.String("host", "127.0.0.1", "the address of the origin and the relay")
	upload     = flag.String("upload", "10Gbps", "the relay's declared upload")
	onlyOrigin = flag.Bool("origin", false, "run only the origin")
	linkText   = flag.String("link", "", "run only children, of this broadcast")
	by         = flag.String("by", "udp", "how the children connect: udp as programs, or rtp or channel as browsers")
	chromium   = flag.Bool("chromium", false, "have a real browser watch too")
	tooMany    = flag.Bool("too-many", false, "the children are more than the relay can feed, so only those that it admits must play")
	mediamtx   = flag.String("mediamtx", "", "measure this MediaMTX program in place of the relay, with ffmpeg as its source")
	floor      = flag.Bool("floor", false, "measure a loop that only seals and sends the same datagrams")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	debug.SetGCPercent(400) // the children make a gigabyte of garbage a second
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	switch {
	case *by != "udp" && modes[*by] == 0:
		log.Fatal("-by takes udp, rtp or channel")
	case *by == "udp" && (*small || *storm > 0):
		log.Fatal("-small and -storm need -by rtp or -by channel")
	case *joins < 1 || *cores < 0:
		log.Fatal("-joins must be at least 1, and -cores at least 0")
	case *onlyOrigin:
		runOrigin(ctx)
	case *mediamtx != "":
		measureMediaMTX(ctx)
	case *floor:
		measureFloor(ctx)
	case *linkText != "":
		link, err := invite.Parse(*linkText)
		check(err)
		crowd := gather(ctx, link)
		crowd.watch(ctx)
		crowd.report()
	default:
		measureRelay(ctx)
	}
}

func measureRelay(ctx context.Context) {
	const ownThreads = "/proc/self/task/*"
	link, relay := startBroadcast(ctx)
	pid := relay.pid
	fmt.Printf("relay: process %d\nlink: %v\n", pid, link)
	_, alone := procs.Usage(pid)
	reportChromium := func() {}
	if *chromium {
		reportChromium = openChromium(ctx, link)
	}
	crowd := gather(ctx, link)
	threads := fmt.Sprintf("/proc/%d/task/*", pid)
	began, before, own := time.Now(), processorTime(threads), processorTime(ownThreads)
	var calling sync.WaitGroup
	if *storm > 0 {
		calling.Go(func() { crowd.callers(ctx) })
	}
	crowd.watch(ctx)
	fed := min(*children, crowd.fed())
	reportCost(processorTime(threads)-before, time.Since(began), fed)
	fmt.Printf("the children took %.1f of %d cores\n", (processorTime(ownThreads)-own).Seconds()/time.Since(began).Seconds(), runtime.NumCPU()-*cores)
	_, resident := procs.Usage(pid)
	fmt.Printf("%d kB for each child; the relay counts on %.0f Mbps\n", (resident-alone)/1000/int64(max(fed, 1)), relay.uploadMbps())
	calling.Wait()
	reportChromium()
	relay.stop()
	crowd.report()
}

// processorTime adds up the time that the threads in these folders of /proc have run.
func processorTime(pattern string) (sum time.Duration) {
	files, err := filepath.Glob(pattern + "/schedstat")
	check(err)
	for _, file := range files {
		var ran time.Duration
		if text, err := os.ReadFile(file); err == nil { // or the thread has ended
			_, err = fmt.Sscan(string(text), &ran)
			check(err)
		}
		sum += ran
	}
	return sum
}

func reportCost(used, over time.Duration, fed int) {
	cores := used.Seconds() / over.Seconds()
	fmt.Printf("%.3f cores", cores)
	if fed > 0 {
		fmt.Printf(" for %d children, which is %.0f for each core", fed, float64(fed)/cores)
	}
	fmt.Println()
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
