//go:build linux

package browser

import (
	"encoding/json"
	"net/http/httptest"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"umbra/internal/app/site"
	"umbra/internal/base/lacking"
)

// reportingPage gives its status when it starts, and when it is told that its visibility or its connection has changed.
const reportingPage = `<title></title><video></video><script type="module">
const report = () => dispatchEvent(new CustomEvent("umbra-status", { detail: {} }));
report();
document.addEventListener("visibilitychange", report);
navigator.connection?.addEventListener("change", report);
</script>`

func TestAPhoneTellsItsPageOfTheConnectionAndOfTheLock(t *testing.T) {
	if _, err := exec.LookPath(Chromium); err != nil {
		lacking.Skip(t, "%v", err)
	}
	for _, connection := range []string{"wifi", ""} {
		t.Run(connection, func(t *testing.T) {
			t.Parallel()
			observer := NewObserver(site.Files{site.Home: []byte(reportingPage)}.WithScript(Phone{Connection: connection}.Script()))
			server := httptest.NewServer(observer)
			defer server.Close()
			profile, err := os.MkdirTemp("", "umbra-browser-") // a browser that is being killed may still write to it
			if err != nil {
				t.Fatal(err)
			}
			defer os.RemoveAll(profile)
			cmd, err := Command(t.Context(), Config{Program: Chromium, Profile: profile, Address: server.URL, Phone: true})
			if err != nil {
				t.Fatal(err)
			}
			cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
			if err := cmd.Start(); err != nil {
				t.Fatal(err)
			}
			defer cmd.Wait()
			defer syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)

			type page struct {
				Hidden     bool
				Connection string
			}
			await := func(want page) {
				for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
					var status struct{ Page *page }
					text := *observer.status.Load()
					if json.Unmarshal(text, &status) == nil && status.Page != nil && *status.Page == want {
						return
					} else if time.Now().After(deadline) {
						t.Fatalf("the status is %s, want %+v", text, want)
					}
				}
			}
			await(page{false, connection})
			observer.Hide()
			await(page{true, connection})
			if connection != "" {
				observer.LeaveWiFi()
				await(page{true, "cellular"})
			}
		})
	}
}
