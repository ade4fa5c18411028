package archive_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// unsimulated are the files that the simulator never runs, or that wait only
// for work on other cores.
var unsimulated = []string{"rpc/quic.go", "rpc/tcp", "catalogue/decode.go", "catalogue/index_shares.go", "client/reader.go"}

var instead = map[string]string{
	"time.Now": "Now", "time.Since": "Since", "time.Until": "Now", "time.Sleep": "Sleep", "wait.For": "Sleep",
	"time.After": "RecvBy", "time.NewTimer": "RecvBy", "time.NewTicker": "RecvBy", "time.Tick": "RecvBy", "time.AfterFunc": "Env.After",
	"context.WithTimeout": "WithTimeout", "context.WithDeadline": "WithTimeout", "context.AfterFunc": "AfterFunc", "context.Background": "Env.Background",
	"sync.WaitGroup": "NewGroup", "errgroup.Group": "NewGroup", "errgroup.WithContext": "WithGroup", "sync.Cond": "Recv", "sync.NewCond": "Recv", "io.Pipe": "Send",
	"rand.IntN": "Rand", "rand.N": "Rand", "rand.Int64N": "Rand", "rand.Uint64": "Rand", "rand.Float64": "Rand", "rand.Shuffle": "Rand", "rand.Perm": "Rand",
}

func breach(node ast.Node) (use string) {
	switch n := node.(type) {
	case *ast.GoStmt:
		return "Go"
	case *ast.SelectStmt:
		if !slices.ContainsFunc(n.Body.List, func(c ast.Stmt) bool { return c.(*ast.CommClause).Comm == nil }) {
			return "Send or Recv"
		}
	case *ast.SelectorExpr:
		if x, ok := n.X.(*ast.Ident); ok && instead[x.Name+"."+n.Sel.Name] != "" {
			return instead[x.Name+"."+n.Sel.Name]
		}
	}
	return ""
}

func TestTheArchiveKeepsToTheRules(t *testing.T) {
	shallow, _ := filepath.Glob("*/*.go")
	deep, _ := filepath.Glob("*/*/*.go")
	disks, _ := filepath.Glob("../base/disk/*/*.go")
	files, read := token.NewFileSet(), 0
	for _, path := range slices.Concat(shallow, deep, disks, []string{"../base/disk/disk.go", "../base/disk/errors.go"}) {
		name := filepath.ToSlash(path)
		if strings.HasSuffix(name, "_test.go") || slices.ContainsFunc(unsimulated, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			continue
		}
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		read++
		for node := range ast.Preorder(file) {
			if use := breach(node); use != "" {
				t.Errorf("%v: the simulator cannot run this; use task.%s", files.Position(node.Pos()), use)
			}
		}
	}
	if read < 40 {
		t.Errorf("only %d files were found", read)
	}
}
