package site

import (
	"context"
	"errors"
	"maps"
	"net"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"umbra/internal/net/invite"
)

func TestAnyChangeOfTheSourceRenamesTheNode(t *testing.T) {
	names := map[string]bool{}
	for _, source := range []fstest.MapFS{
		{"a.go": {Data: []byte("1")}},
		{"a.go": {Data: []byte("2")}},
		{"b.go": {Data: []byte("1")}},
		{"a.go": {Data: []byte("1")}, "b.go": {}},
	} {
		names[NodeName(source)] = true
	}
	if len(names) != 4 {
		t.Errorf("four sources have the names %v", names)
	}
}

func TestBuildHoldsWhatThePageNamesAndNoMore(t *testing.T) {
	link := invite.Link{Key: make([]byte, 32), Origins: []invite.Address{{Host: "2001:db8::1", Port: 7400}}}
	node := Files{moduleFile: []byte("module"), restFile: []byte("rest"), glueFile: []byte("glue")}
	gateway, err := ParseGateway(` HTTPS://live.example.org/a"</script>/ `)
	if err != nil {
		t.Fatal(err)
	}
	for _, cfg := range []Config{{Link: link}, {Link: link, Gateway: gateway}} {
		files, err := Build(t.Context(), cfg, node)
		if err != nil {
			t.Fatal(err)
		}
		names, page := strings.Join(slices.Sorted(maps.Keys(files)), " "), string(files[Home])
		for name, want := range map[string]bool{
			"tab/node.bin": true, "tab/rest.bin": true, "tab/wasm_exec.js": true, "tab/links.js": true, "tab/replay.js": true, "base.css": true,
			"hls.light.min.js": cfg.Gateway != nil, "console.js": false, "viewer.js": false,
		} {
			if strings.Contains(names, name) != want {
				t.Errorf("%s is in the site: %v", name, !want)
			}
		}
		if regexp.MustCompile(`\w="/`).MatchString(page) || !strings.Contains(page, `"origins":["[2001:db8::1]:7400"]`) || strings.Count(page, "</script>") != 4 {
			t.Errorf("the page has an absolute path, no origin or a stray tag:\n%s", page)
		}
	}
}

func TestShortScriptsKeepTheirLicencesAndTheirText(t *testing.T) {
	files := Files{"a.js": []byte("// Copyright b\n// c\n\n/**\n * Copyright d\n */\n// remark\nconsole.log(  \"http://e  /* f */\"  ); /* remark */\n")}
	const want = "// Copyright b\n// c\n/**\n * Copyright d\n */\nconsole.log(\"http://e  /* f */\");\n"
	err := files.shorten()
	if err != nil || string(files["a.js"]) != want {
		t.Errorf("got %q (%v)", files["a.js"], err)
	}
}

func TestANameThatThePageLacksIsReported(t *testing.T) {
	net.DefaultResolver.PreferGo = true
	net.DefaultResolver.Dial = func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no name server") }
	var leftOut error
	var onlyReplay bool
	origins := []invite.Address{{Host: "192.0.2.1", Port: 7400}, {Host: "spare.invalid", Port: 7400}}
	cfg := Config{Link: invite.Link{Key: make([]byte, 32), Origins: origins}, LeftOut: func(err error, only bool) { leftOut, onlyReplay = err, only }}
	if b, err := describe(t.Context(), cfg); err != nil || len(b.Origins) != 1 || onlyReplay || leftOut == nil || !strings.Contains(leftOut.Error(), "spare.invalid") {
		t.Errorf("the page has %v (%v), and the report is %v", b.Origins, err, leftOut)
	}
	cfg.Link.Origins = origins[1:]
	if _, err := describe(t.Context(), cfg); err == nil {
		t.Error("a page with no origin was made")
	}
	leftOut, cfg.Link.Keepers = nil, origins[:1]
	if b, err := describe(t.Context(), cfg); err != nil || len(b.Keepers) != 1 || !onlyReplay || leftOut == nil {
		t.Errorf("with the origin's name gone, the page for the replay has %v (%v), and the report is %v", b.Keepers, err, leftOut)
	}
}
