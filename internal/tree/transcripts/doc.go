// Package transcripts tests the rules of the tree, one for each file in testdata. It has only tests.
//
// A transcript states its rule, and then gives commands. What they print stands below the next
// "----". They drive a real origin and real viewers on a small simulated network, where the stream
// is 1 Mbps and a round trip is 20 ms. The commands are described in commands_test.go, and the
// events that "run" can show in events_test.go.
//
// A transcript shows only the events that its rule is about, and no times. The lengths of its runs
// say when something must happen. It must not depend on chance, so check a new one with many seeds:
//
//	go test ./internal/tree/transcripts -run Rules/NAME -rewrite
//	go test ./internal/tree/transcripts -run Rules/NAME -seeds 20
//
// Then add the edit that switches its rule off to switches.txt, and see the transcript fail:
//
//	go run ./tools/switchoff NAME
package transcripts
