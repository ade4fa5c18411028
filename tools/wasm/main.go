// Wasm compiles the browser node ahead of time. Run it from the repository's root:
//
//	go run ./tools/wasm
//
// A program that is built from the same source afterwards carries the node, and needs no Go to write its page.
package main

import (
	"context"
	"log"
	"os"
	"path/filepath"

	"umbra"
	"umbra/internal/app/site"
)

const built = "internal/app/site/built"

func main() {
	log.SetFlags(0)
	if err := replaceNode(); err != nil {
		log.Fatal("wasm: ", err)
	}
}

func replaceNode() error {
	earlier, err := os.ReadDir(built)
	if err != nil {
		return err
	}
	files, err := site.Compile(context.Background(), umbra.Source)
	if err != nil {
		return err
	}
	for _, entry := range earlier {
		if entry.IsDir() {
			if err := os.RemoveAll(filepath.Join(built, entry.Name())); err != nil {
				return err
			}
		}
	}
	return files.Write(filepath.Join(built, site.NodeName(umbra.Source)))
}
