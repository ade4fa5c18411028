//go:build linux

package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"umbra/lab/procs"
)

// readEvery is how often memory is read. It is no multiple of a second, so that it meets every moment of a chunk.
const readEvery = 4700 * time.Millisecond

// memory gathers readings of one browser that other browsers on the machine cannot change.
// It forces no collection, so a leak shows as a rise of the least reading from one report to the next.
type memory struct {
	tools    *devTools // nil in Firefox
	readAt   time.Time
	names    []string
	readings map[string][]int64
}

func (m *memory) read(group int, s sample) {
	if time.Since(m.readAt) < readEvery {
		return
	}
	m.readAt = time.Now()
	m.add("Go heap", s.Heap)
	m.add("WebAssembly", s.WebAssembly)
	if m.tools != nil {
		m.add("page's heap", m.tools.heapOf("page"))
		m.add("Worker's heap", m.tools.heapOf("worker"))
	}
	var renderers, others int64
	for _, pid := range procs.Groups()[group] {
		if command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)); strings.Contains(string(command), "--type=renderer") {
			renderers += procs.Private(pid)
		} else {
			others += procs.Private(pid)
		}
	}
	m.add("private in renderers", renderers)
	m.add("in other processes", others)
}

func (m *memory) add(name string, bytes int64) {
	if m.readings == nil {
		m.names, m.readings = nil, map[string][]int64{}
	}
	if m.readings[name] == nil {
		m.names = append(m.names, name)
	}
	m.readings[name] = append(m.readings[name], bytes)
}

// report gives the least and the most of each kind since the last report.
func (m *memory) report() (text string) {
	for _, name := range m.names {
		text += fmt.Sprintf("; %s %.1f to %.1f MB", name, float64(slices.Min(m.readings[name]))/1e6, float64(slices.Max(m.readings[name]))/1e6)
	}
	m.names, m.readings = nil, nil
	return text
}

// devTools speaks Chromium's DevTools protocol over a pair of pipes.
type devTools struct {
	requests *os.File
	answers  *bufio.Reader
	lastID   int
	sessions map[string]string // by the kind of target
}

type target struct{ TargetID, Type, URL string }

// attachDevTools prepares a Chromium that has not started yet.
func attachDevTools(cmd *exec.Cmd) *devTools {
	browserReads, requests, err := os.Pipe()
	check(err)
	answers, browserWrites, err := os.Pipe()
	check(err)
	cmd.Args, cmd.ExtraFiles = append(cmd.Args, "--remote-debugging-pipe"), []*os.File{browserReads, browserWrites}
	return &devTools{requests: requests, answers: bufio.NewReader(answers), sessions: map[string]string{}}
}

func (d *devTools) call(session, method string, params map[string]any, result any) {
	d.lastID++
	request, _ := json.Marshal(map[string]any{"id": d.lastID, "sessionId": session, "method": method, "params": params})
	_, err := d.requests.Write(append(request, 0))
	check(err)
	for {
		text, err := d.answers.ReadBytes(0)
		check(err)
		var answer struct {
			ID     int
			Result json.RawMessage
			Params struct { // of the event that says that a target is attached
				SessionID  string
				TargetInfo target
			}
		}
		check(json.Unmarshal(text[:len(text)-1], &answer))
		if answer.Params.SessionID != "" {
			d.sessions[answer.Params.TargetInfo.Type] = answer.Params.SessionID
		}
		if answer.ID == d.lastID {
			if json.Unmarshal(answer.Result, result) != nil {
				check(fmt.Errorf("%s: %s", method, text))
			}
			return
		}
	}
}

// heapOf returns what the site's "page" or "worker" holds in JavaScript objects, the browser's objects behind them, and buffers.
func (d *devTools) heapOf(kind string) int64 {
	if len(d.sessions) == 0 {
		var found struct{ TargetInfos []target }
		d.call("", "Target.getTargets", map[string]any{}, &found)
		page := slices.IndexFunc(found.TargetInfos, func(t target) bool { return t.Type == "page" && strings.HasPrefix(t.URL, "https:") })
		d.call("", "Target.attachToTarget", map[string]any{"targetId": found.TargetInfos[page].TargetID, "flatten": true}, new(any))
		d.call(d.sessions["page"], "Target.setAutoAttach", map[string]any{"autoAttach": true, "waitForDebuggerOnStart": false, "flatten": true}, new(any))
	}
	var heap struct{ UsedSize, EmbedderHeapUsedSize, BackingStorageSize float64 }
	d.call(d.sessions[kind], "Runtime.getHeapUsage", map[string]any{}, &heap)
	return int64(heap.UsedSize + heap.EmbedderHeapUsedSize + heap.BackingStorageSize)
}
