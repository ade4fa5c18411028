package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"umbra/internal/app/fleet"
	"umbra/internal/app/launch"
	"umbra/internal/base/lacking"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func need(t *testing.T, programs ...string) {
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			lacking.Skip(t, "%s is not installed", program)
		}
	}
}

func shell(t *testing.T, script string, args ...string) string {
	t.Helper()
	out, err := exec.Command("sh", append([]string{"-ec", script, "sh"}, args...)...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", script, err, out)
	}
	return string(out)
}

// writePackage puts a package with this program into the working folder.
func writePackage(t *testing.T, program []byte) file {
	data, err := debianPackage([]file{{"umbra", 0o755, program}, {"LICENSE", 0o644, []byte("odd")}}, "v1.2.3-rc1", runtime.GOARCH, time.Unix(1e9, 0))
	must(t, err)
	must(t, os.WriteFile("umbra.deb", data, 0o644))
	return file{"umbra.deb", 0o644, data}
}

func TestThePackageHasAServiceWithItsPortsAndLimits(t *testing.T) {
	need(t, "dpkg-deb")
	t.Chdir(t.TempDir())
	writePackage(t, []byte("program"))
	said := shell(t, `dpkg-deb --field umbra.deb; dpkg-deb --contents umbra.deb; dpkg-deb --raw-extract umbra.deb root; cd root
		md5sum --check DEBIAN/md5sums; for script in DEBIAN/p*; do test -x $script; sh -n $script; done
		cat .$(cat DEBIAN/conffiles) usr/lib/sysctl.d/$(grep -o '[^ ]*relay.conf ||' DEBIAN/postinst | cut -d' ' -f1) usr/lib/modules-load.d/*.conf usr/lib/systemd/system/umbra-relay.service`)
	for _, line := range []string{
		`Version: 1\.2\.3~rc1`, `Architecture: ` + runtime.GOARCH,
		`drwxr-xr-x 0/0 .* \./usr/bin/\n-rwxr-xr-x 0/0 +7 .* \./usr/bin/umbra`, `usr/share/doc/umbra/copyright: OK`, `usr/share/umbra/relay.conf: OK`,
		`ports=7400:7402/udp\|7400:7402/tcp`, `net.core.rmem_max = 16777216`, `LimitNOFILE=65536`, `DynamicUser=yes`, `Restart=on-failure`,
		`nf_conntrack`, `AmbientCapabilities=CAP_NET_BIND_SERVICE`, `CapabilityBoundingSet=CAP_NET_BIND_SERVICE`,
	} {
		if !regexp.MustCompile(`(?m)^` + line + `$`).MatchString(said) {
			t.Errorf("no line is %s in:\n%s", line, said)
		}
	}
}

func TestOnlyAPurgeRemovesTheFileWithThePass(t *testing.T) {
	t.Chdir(t.TempDir())
	must(t, os.WriteFile("postrm", serverFile("postrm"), 0o755))
	// The script finds none of the system's tools for services.
	shell(t, `mkdir -p bin etc/umbra; ln -s "$(command -v rm)" "$(command -v rmdir)" bin; echo pass = x >etc/umbra/relay.conf; export DPKG_ROOT="$PWD"
		PATH="$PWD/bin" ./postrm remove; test -s etc/umbra/relay.conf
		PATH="$PWD/bin" ./postrm purge; test ! -e etc/umbra`)
}

func TestDebianSortsTheVersionsInTheirOrder(t *testing.T) {
	need(t, "dpkg")
	versions := []string{"2801a211", "e31b68fb-dirty", "v0.0.1", "v1.0.0-beta2", "v1.0.0-rc1", "v1.0.0", "v1.0.0-3-g2801a211", "1.0.1", "v1.10.0"}
	for i, later := range versions[1:] {
		shell(t, `dpkg --validate-version "$1"; dpkg --compare-versions "$1" lt "$2" || { echo "$1 is not before $2"; false; }`, debianVersion(versions[i]), debianVersion(later))
	}
}

// programVariable names the built program, in the copy of the test that runs in namespaces of its own.
const programVariable = "UMBRA_TEST_PACKAGED"

// Nothing is installed: a stand-in for apt-get unpacks the package, and the test starts the unit's command as systemd would.
func TestTheCloudInitFileGivesARunningRelay(t *testing.T) {
	need(t, "dpkg-deb", "unshare", "ip", "curl")
	built := os.Getenv(programVariable)
	if built == "" {
		built = filepath.Join(t.TempDir(), "umbra")
		must(t, launch.Build(t.Context(), built, ""))
		t.Setenv(programVariable, built)
		shell(t, `unshare --map-root-user --net "$1" -test.run "^$2\$"`, os.Args[0], t.Name())
		return
	}
	root := t.TempDir()
	t.Chdir(root)
	shell(t, `ip link set lo up; mkdir -p bin etc/umbra
		printf '#!/bin/sh\nfor last; do :; done; dpkg-deb --extract "$last" "%s"\n' "$PWD" >bin/apt-get
		printf '#!/bin/sh\necho ufw "$@"\n' >bin/ufw; chmod +x bin/*`)
	t.Setenv("PATH", root+"/bin:"+os.Getenv("PATH"))
	t.Setenv("no_proxy", "*")
	process, origin, err := launch.StartNode(t.Context(), launch.Host{Program: built, Home: root}.Node(t.Context(), "origin", "origin", "--rtmp", "off"))
	must(t, err)
	defer process.Kill()
	ask := func(path string, answer any) {
		request, _ := http.NewRequest(http.MethodGet, origin.HTTP+path, nil)
		request.Header.Set("Authorization", "Bearer "+origin.Token)
		response, err := http.DefaultClient.Do(request)
		must(t, err)
		defer response.Body.Close()
		must(t, json.NewDecoder(response.Body).Decode(answer))
	}
	var secret struct{ Pass string }
	ask("/control/server-pass", &secret)

	program, err := os.ReadFile(built)
	must(t, err)
	site := httptest.NewServer(http.FileServer(http.Dir(root)))
	defer site.Close()
	const name = `"it's": #1 $(touch x) ${HOME} %h \n {{a}} --data=é`
	userData := strings.NewReplacer("link =", "link = "+origin.Link, "name =", "name = "+name, "pass =", "pass = "+secret.Pass, "/etc/umbra", root+"/etc/umbra").
		Replace(string(cloudInit("v1", site.URL+"/", map[string]file{runtime.GOARCH: writePackage(t, program)})))
	for _, written := range regexp.MustCompile(`- path: (.+)\n(?:    \S.*\n)*    content: \|\n((?:      .*\n|\n)+)`).FindAllStringSubmatch(userData, -1) {
		must(t, os.WriteFile(written[1], regexp.MustCompile(`(?m)^      `).ReplaceAll([]byte(written[2]), nil), 0o600))
	}
	install := strings.ReplaceAll(regexp.MustCompile(`runcmd:\n  - \[(.*)\]`).FindStringSubmatch(userData)[1], ",", "")
	shell(t, `cp umbra.deb good; echo >>umbra.deb; if `+install+` || test -e usr; then echo "a changed package was taken"; false; fi; mv good umbra.deb`)
	if said := shell(t, install); !strings.Contains(said, "ufw allow umbra-relay") {
		t.Errorf("the firewall was not opened:\n%s", said)
	}

	command := strings.Fields(shell(t, `sed -n 's/^ExecStart=//p' usr/lib/systemd/system/umbra-relay.service`))
	for i, word := range command {
		command[i] = strings.NewReplacer("${STATE_DIRECTORY}", root+"/state", "${CREDENTIALS_DIRECTORY}", root+"/etc/umbra").Replace(word)
	}
	relay := exec.CommandContext(t.Context(), root+command[0], command[1:]...)
	relay.Env, relay.Dir, relay.Stderr = []string{}, "/", os.Stderr
	must(t, relay.Start())
	var listed string
	for deadline := time.Now().Add(2 * time.Minute); listed != name+" true 7400 open true"; time.Sleep(100 * time.Millisecond) {
		var status struct{ Fleet fleet.Status }
		ask("/status", &status)
		for _, s := range status.Fleet.Servers {
			listed = fmt.Sprintf("%s %v %d %s %v", s.Name, s.Own, s.Addr.Port(), s.TCP, s.Fed)
		}
		if time.Now().After(deadline) {
			t.Fatalf("the origin lists %+v", status.Fleet)
		}
	}
	must(t, relay.Process.Signal(syscall.SIGTERM))
	must(t, relay.Wait())
}
